# 4220. A variable with a name in Latin-1 cannot grow, and blocks every reshard for good

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/latin1_variable_blocks_reshard.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Run `variables add` with the name `café` in Latin-1. Then run `variables grow`, and `reshard`.

The name should be refused, or work. `add` exits with 0, and the other two with 1, saying that there is no such variable. No command removes a variable. A schema in Latin-1 blocks `grow` too, and `reshard` silently changes it. It showed in 3 of 3 runs.

## Cause

`Node::declare` in src/runtime/api/catalog.cpp takes any bytes. JSON answers replace those that are not UTF-8, and `ClusterDocument::text` in src/cli/cluster_document.cpp drops or recodes them.

## Fix

A new variable's name and schema must be in UTF-8. One that an earlier release took is written with escapes such as `\xe9` at the next reshard, which says so, and keeps its totals.

## Test

`test_a_name_or_schema_that_is_not_utf8_is_refused` and `test_such_a_name_from_an_earlier_release_is_escaped_by_a_reshard` in tests/cluster/test_variable_limits.py.

## Cost

Programs must use the escaped name after that reshard, and `variables grow` finds the variable only from then on.
