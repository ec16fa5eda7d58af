# 6046. A restore stops counting a prefix that was added again, and `lost-prefixes.txt` lacks it

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** loss. **Needs:** plain use.
- **Promise:** After a restore, replicas list the prefixes that are gone in `lost-prefixes.txt`, which `prefixes add --file` accepts.
- **Steps:** Retire a prefix, and take a backup. Add it again, with a new one. Restore, and add every replica's list.
- **Expected / got:** Both should be tracked again. The lists have only the new one, and a publish to the other gets 404. It showed in 3 of 3 runs. The control passes.

## Cause

`PrefixMap::keep` in src/detector/node/prefix_map.cpp tests `after.find`, which also finds retired prefixes. This was read in the code.

## Test

`tests/open/cases/operator/restore_omits_readded_prefix.py`

## Fix

A prefix that the node tracked is also listed if it is retired in a new history. In the same history only a command can have retired it, so it is not listed then.

## Test

`PrefixMaps.APrefixIsListedAsLostIfARestoreRetiredItButNotIfACommandDid` in `tests/unit/service/prefix_map_test.cpp`.

## Cost

None.
