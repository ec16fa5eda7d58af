# 6121. Some revocations and edits can still be undone by an old file

Status: open

## Found by

The model that wrote [the stamped files](../stamped-files.md), by reading its own design.

## How it showed

None of these has been run yet.

- A node that reaches no other takes a revoked token, if it has an old folder and old files. So does a witness with an empty folder and a file from before `found`.
- An older file can undo a removal that reached only a minority of the nodes, or the lowering of a token's role.
- An old rules file with no stamp can pass for an edit, and an unedited copy can replace an emergency edit of the rules.

## Cause

Nodes remember only which tokens were removed, and learn that only from their own folders and from each other.
