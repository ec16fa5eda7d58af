# 6044. `apply --prefixes` lifts the bans that are confirmed while it runs

Status: partly fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** loss. **Needs:** plain use.
- **Promise:** `apply --prefixes` lifts no ban. The prefix that holds a banned address stays.
- **Steps:** Apply a table of 500,000 new prefixes. Meanwhile ban addresses by hand in prefixes that it leaves out.
- **Expected / got:** Each ban that got 200 with no warning should be in force. The command exits with 0, and 19 to 23 of 61 to 69 bans are not. It showed in 3 of 3 runs. One run with a table that added nothing lifted none. The control passes.

## Cause

`make_plan` in src/detector/node/apply/apply_api.cpp reads the bans before it builds the new table, and `commit` then retires prefixes with no further check. This was read in the code.

## Test

`tests/open/cases/operator/apply_lifts_new_ban.py`

## Fix

Once the actors have the new table, `apply` reads the bans again, takes back the changes that any of them rests on, and lists those. So every ban by hand is in force when the command ends.
Such a ban is still out of force between the two changes, and a ban that a flood earned in that moment is not seen. Closing that needs the actors to know of a retirement before it is made.

## Test

`test_bans_that_are_confirmed_meanwhile_keep_their_prefixes` in `tests/cluster/test_rival_changes_slow.py`.

## Cost

`apply --prefixes` waits for the actors once more, and a suspended ban now holds its prefix too.
