# 4313. An actor that was down when actions were turned on swallows confirmed unbans

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/away_actor_blocks_unban.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Stop the first actor. Add `json_lines`, copy the rules to the other actors, apply, and ban an address. Start the first actor, and unban.

An `unban` line should follow the `ban`. The command exited with 0, and no host wrote that line within 20 s, so a receiver keeps the address blocked. All new bans are refused too, which `status` does report. It showed in 2 of 2 runs.

## Cause

`HostRules::load` empties each path that the host's file lacks. It is a guess that this actor still becomes the leader, and marks the action as done with no file to write.

## Fix

A path that the host's file lacks becomes one that cannot be opened, so the output is on and fails. The actor follows and lists the bans as the others do. If it lacks the script or the JSON file, it does not lead.

## Test

`test_an_actor_whose_host_lacks_the_path_leaves_the_lead_to_the_next` in tests/cluster/test_tried_changes.py.

## Cost

If every actor lacks one of those two, the other waits as well.
