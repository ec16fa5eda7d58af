# 4343. A replica that is no actor blocks every `apply`, and cannot start, if its host's outdated rules file is gone

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/unused_rules_file_stops_replica.py`.
Its kind is "promise", and it needs one fault.

## How it showed

Apply rules with actions. Delete `rules.toml` on the host of a replica that is no actor. Revoke a token, and restart that replica.

It needs nothing from that file. `apply` exited with 1, and the replica did not start. It showed in 2 of 2 runs.

## Cause

`HostRules::load` reads the host's file at every replica and aggregator, whether or not it acts.

## Fix

With applied rules, a host's rules file that is missing or bad merely names no paths. A running actor keeps those that it last read.

## Test

`test_a_replica_that_is_no_actor_needs_no_rules_file` in tests/cluster/test_tried_changes.py.

## Cost

None.
