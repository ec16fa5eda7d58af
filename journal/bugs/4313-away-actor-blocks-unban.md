# 4313. An actor that was down when actions were turned on swallows confirmed unbans

Status: open

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/away_actor_blocks_unban.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Stop the first actor. Add `json_lines`, copy the rules to the other actors, apply, and ban an address. Start the first actor, and unban.

An `unban` line should follow the `ban`. The command exited with 0, and no host wrote that line within 20 s, so a receiver keeps the address blocked. All new bans are refused too, which `status` does report. It showed in 2 of 2 runs.

## Cause

`HostRules::load` empties each path that the host's file lacks. It is a guess that this actor still becomes the leader, and marks the action as done with no file to write.
