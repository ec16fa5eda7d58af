# 6229. After an upgrade, nodes do not remember a token that a reload removed, and an older file brings it back

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "security". A node refuses a token that it has seen removed, whatever older file it is given (docs/access.md).

Apply once under 0.9.0, and upgrade all nodes. Remove a token, copy the folder and reload. Copy the earlier folder to the hosts, and reload.

The token should stay out. All 8 nodes took it, and `status` found nothing. It showed in 2 of 2 runs, and not with the trigger left out.

Release 0.9.0 remembers no removal. It is a gap in the fix for 4308.

## Cause

`Tokens::set` records the token with the revision's id. The edited file has no stamp, so its id is zero, and it passes for a text from before the token was added.

## Fix

A file that is in force counts as no older than the latest revision.

## Test

`test_an_unstamped_edit_of_it_revokes_a_token_for_good` in tests/cluster/test_unstamped_revisions.py.

## Cost

None.
