# 4326. `status` takes two different revisions for one if they have the same number

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/status_confuses_equal_numbers.py`.
Its kind is "security", and it needs several faults.

## How it showed

A switch is down at revision 2. The others restore a backup with revision 1, and revoke a token, which makes another revision 2. The switch returns, and its firewall passes TCP only for the workstation.

`status` should name the switch, as it does with no restore. It found nothing, and the switch took the revoked token. It showed in 2 of 2 runs.

## Cause

`RunningNode::report` and `Findings::revisions_` use the number without the generation. By the code, a node that is behind with a higher number makes `status` blame all the others.

## Fix

Nodes report their revision's generation, and `status` orders by that first.

## Test

`Agreement.TellsEqualNumbersOfTwoHistoriesApart` in tests/unit/service/apply_test.cpp.

## Cost

None.
