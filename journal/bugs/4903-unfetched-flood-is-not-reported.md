# 4903. A flood of 20 times the limit is neither banned nor reported while a neighbour is banned

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/unfetched_flood_is_not_reported.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Block HTTP from the actors to one ingress. Send a host 20,000 pps there, and its neighbour 3,000 pps through another ingress, for 15 s.

The host should be banned, or `status` should name the ingress, as it does without the neighbour. Only the neighbour is banned, and no problem tells of the flood or of HTTP. It showed in 2 of 2 runs.

## Cause

`AttackTracker::why_nothing_is_done` in src/detector/node/attacks/attack_tracker.cpp returns before it looks for an unanswering ingress if any address of the prefix has a ban. This was read in the code.

## Fix

An actor names an ingress that does not answer for as long as the alert lasts, whatever is banned.

## Test

`test_the_other_ingresses_prove_the_victim_while_one_does_not_answer` in tests/cluster/test_evidence.py.

## Cost

None.
