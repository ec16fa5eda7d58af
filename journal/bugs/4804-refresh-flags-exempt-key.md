# 4804. `tallycast_refresh_variables` flags a key that is at a tenth of its limit

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/refresh_flags_exempt_key.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

A variable has a limit of 10,000 packets a second, and its added key 100 has its own of 1,000,000. There is no aggregator. One replica grows the variable and counts 100,000 a second for key 100. Two seconds later, another replica refreshes its variables.

Expected no flag. The second replica got `TALLYCAST_OVER`, and `tallycast_is_over` was true for 2.1 s. A program like `drop_floods` drops that key's packets meanwhile.

## Cause

Read in the code. `load_file_rules` (src/detector/alerts/file_rules.cpp) strikes unlearned keys from their lists, so the detector judges them by the general limit. `OpenReplica::make_handles` (src/c/handles.cpp) turns those alerts into flags, through `note_earlier_flags`, before `watch` brings the key's own limit in.

## Fix

A meter's rules keep the keys that its node has not learned of. They are left out only of the limits by which the node itself signals.

## Test

`tests/unit/library/file_rules_test.cpp`.

## Cost

None.
