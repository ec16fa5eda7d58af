# 4211. An interrupted `prefixes add` is finished later, and undoes a later `prefixes retire`

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/interrupted_add_undoes_retire.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Pause the replica that works on a `prefixes add`. End the command, and run it again, which succeeds at another replica. Retire one of the prefixes. Let the first replica go on.

The prefix should stay retired. It is tracked again, so a publish to it gets 404 and then 200. The script uses a long list only to place the pause. It showed in 3 of 3 runs.

## Cause

`PrefixMap::change` in src/detector/node/prefix_map.cpp plans afresh against whatever it finds, however old the call is. The call has no id, no deadline and no base version.

## Fix

The call [names the version of the prefixes that its command saw](../versioned-prefix-changes.md), and a shard is written only at that version.

## Test

The two tests `PrefixMaps.ACallThatWasHeldUp...` in `tests/unit/service/prefix_map_test.cpp`.

## Cost

See [the design](../versioned-prefix-changes.md#cost).
