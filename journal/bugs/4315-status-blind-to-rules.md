# 4315. A replica runs by other limits under the same revision, flags nothing, and `status` finds nothing

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/status_blind_to_rules.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Apply. Raise the limit in the rules file and run `push_config`, but do not apply. Kill and start one replica that is no actor. Publish 20 times the applied limit.

That replica should flag the flood, or `status` should name it. It had no alert and reported revision 1 like the others, and `status` found nothing. One run on an overloaded machine passed on unrelated lines of `status`, which the script now ignores. It showed in 3 of 4 runs.

## Cause

`RunningNode::report` gives the number of the latest revision that the node has seen, whatever it runs by. `Findings` in src/detector/node/reports/health.cpp never compares the nodes' digests of the rules.

## Fix

A node reports whether it runs by edited files. `status` names those nodes, and any whose rules differ from the others'.

## Test

`test_status_names_a_replica_that_runs_by_other_rules` in tests/cluster/test_tried_changes.py.

## Cost

`status` exits with 1 while nodes differ.
