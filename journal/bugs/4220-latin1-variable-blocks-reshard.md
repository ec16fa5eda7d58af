# 4220. A variable with a name in Latin-1 cannot grow, and blocks every reshard for good

Status: open

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/latin1_variable_blocks_reshard.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Run `variables add` with the name `café` in Latin-1. Then run `variables grow`, and `reshard`.

The name should be refused, or work. `add` exits with 0, and the other two with 1, saying that there is no such variable. No command removes a variable. A schema in Latin-1 blocks `grow` too, and `reshard` silently changes it. It showed in 3 of 3 runs.

## Cause

`Node::declare` in src/runtime/api/catalog.cpp takes any bytes. JSON answers replace those that are not UTF-8, and `ClusterDocument::text` in src/cli/cluster_document.cpp drops or recodes them.
