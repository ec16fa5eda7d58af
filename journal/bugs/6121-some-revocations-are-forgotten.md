# 6121. Some revocations and edits can still be undone by an old file

Status: fixed

## Found by

The model that wrote [the stamped files](../replaced/stamped-files.md), by reading its own design.

## How it showed

Only the first of these has been run.

- A node that reaches no other takes a revoked token, if it has an old folder and old files. So does a witness with an empty folder and a file from before `found`.
- An older file can undo a removal that reached only a minority of the nodes, or the lowering of a token's role.
- An old rules file with no stamp can pass for an edit, and an unedited copy can replace an emergency edit of the rules.

## Cause

Nodes remember only which tokens were removed, and learn that only from their own folders and from each other.

## Fix

One node's word now suffices for a removal that it is sure of, as in [6444](6444-one-old-file-revokes-token-everywhere.md), so reaching a minority is enough. Each role of a token is remembered like a token of its own.

A node with an old folder and old files that reaches no other cannot be told from one that has missed nothing, so no fix exists that lets it take any token. A witness with a file from before `found` now asks the others too, but must go on if none answers. The two cases of rules remain.

## Test

`NoMajorityUndoesARemovalThatANodeIsSureOf` and `ALoweredRoleStaysSoUntilALaterEpoch` in tests/unit/service/apply_test.cpp. Both fail with the old behaviour put back. `test_a_witness_with_such_a_file_still_asks_the_others` in tests/cluster/test_revoked_tokens.py fails on 0.9.1.

## Cost

A lowered role is raised again only by `apply`. In a cluster of the library it takes a new token.

## What has no fix

In each case that is left, a node sees the same files and hears the same from the others in two histories that need opposite results.

| the bug | the same history, with another intent | the side that is taken |
| --- | --- | --- |
| A node that reaches nobody takes a token that was revoked while it was down. | Nothing was revoked, and the operator must unban at the only node that is left. | It takes the token, and drops it when a revision that lacks it arrives. |
| An unedited copy replaces an emergency edit of the rules. | The operator takes a bad edit back while the witnesses are still down. | The copy counts, since its rules are the applied ones. |
| An old rules file with no stamp passes for an edit. | A program that writes the rules goes back to an earlier limit. | It counts, and `status` names the nodes as running by edited files. |

Remembering the digests of earlier rules would refuse the second history of both of the last rows. A file's time of change does not help, since a plain copy gets a new one.

## The final fix

The node need not decide. It [takes no token until it has caught up](../one-configuration.md), and a host's files no longer count once there is a revision, which ends both cases of the rules.
`test_a_node_that_starts_takes_no_token_until_two_witnesses_answer` in tests/cluster/test_revoked_tokens.py, `test_a_hosts_edit_changes_nothing_and_the_rules_can_be_changed_without_witnesses` in test_apply.py and `SeededRevisions` show it. They replace the tests named above.
