# 6050. After a restore, `prefixes add` keeps failing if the first replica lists its topics

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** promise. **Needs:** plain use.
- **Promise:** `prefixes add` needs a running replica and two witnesses.
- **Steps:** Run replica 0 with `--subscribe 0`, beside two full replicas. Restore a backup. Run `prefixes add` three times.
- **Expected / got:** It should work, as it does with no restore. Each run exits with 1: "this replica does not subscribe to the topic of key 64". `apply --prefixes` still works. It showed in 3 of 3 runs. The control passes.

## Cause

In a restored history, `PrefixMap::set_origins` in src/detector/node/prefix_map.cpp reads the new key's total. `send_change` in src/cli/followers.cpp tries no other replica after that refusal. This was read in the code.

## Test

`tests/open/cases/operator/no_prefix_added_after_restore.py`

## Fix

A replica that cannot read the new keys' totals answers 503, so the command tries the next.

## Test

`PrefixMaps.AReplicaThatCannotReadANewKeysTotalGivesWayToAnother` in `tests/unit/service/prefix_map_test.cpp`.

## Cost

None.
