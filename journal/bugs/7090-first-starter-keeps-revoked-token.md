# 7090. A node that starts first from old files keeps a revoked token after the others have started

Status: fixed

## Found by

A whole run of the checks, in which `test_undoing_a_resharding_brings_no_token_back_and_voids_no_later_change` failed under the thread sanitizer.

## How it showed

All nodes started together, and the witnesses had folders and a file from before a revocation. Witness 0 took the revoked token, although running nodes knew better.

## Cause

A node with a folder asks the others once. If none is listening yet, it goes by what it has, as [6121](6121-some-revocations-are-forgotten.md) explains, and never asks again. Only a later revision could correct it, and there is none after a resharding is undone or if the removal was never applied.

## Fix

A starting node sends its own memory of tokens as it asks, and the receiver takes the revocations that the sender is sure of. So whichever of two nodes starts later informs both.

Asking again until everyone has answered was weighed. With one dead witness, 400 replicas would call the others for good.

Every starting node calls the first shard's witnesses, but only a sample of the rest. So a replica or switch that started alone from old files can still be left out. That remainder has no test of its own.

## Test

`test_a_witness_that_starts_first_from_old_files_learns_of_a_removal_as_the_others_start` in tests/cluster/test_revoked_tokens.py fails without the fix.

## Cost

The call between nodes is now a POST that carries a line for each token and role.

## The final fix

A starting node [takes no token until it has caught up](../one-configuration.md), whoever starts first. `test_a_node_that_starts_first_from_old_files_never_takes_a_token_that_the_others_have_lost` in tests/cluster/test_revoked_tokens.py tries a switch, a witness and a replica, and replaces the test named above.
