# 4745. An actor that was down when actions were turned on says that nothing is banned, and refuses the unban

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/returning_actor_denies_bans.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Stop the first actor. Add the pipe to the rules, copy them to the hosts that are up, and apply. Ban one address by hand. Start the first actor. Flood another address, and unban it.

Expected both bans in the list, or a list that is not fresh, and an unban that works. The list was empty and `fresh`, the unban got 404 "is not banned", and the router kept both blackholes. It showed in 2 of 2 runs.

## Cause

Read in the code. `HostRules::load` empties the paths that the host's file lacks, so that actor only watches, but it keeps the digest of the applied text. No actor sees a dissent, and `AttacksApi::ask_actors` takes the first actor's answer.

## Fix

A path that the host's file lacks becomes one that cannot be opened, so the output is on and fails. The actor follows and lists the bans as the others do. If it lacks the script or the JSON file, it does not lead.

## Test

`test_an_actor_whose_host_lacks_the_path_leaves_the_lead_to_the_next` in tests/cluster/test_tried_changes.py.

## Cost

If every actor lacks one of those two, the other waits as well.
