# Tests that changed with the one configuration

[The design](../one-configuration.md) removes stamps, edits on hosts, epochs, votes and relocations.

| test | change | reason |
| --- | --- | --- |
| `Node.call` in tests/cluster/harness.py | With no headers given, it signs if the node takes no token yet. | Commands do the same. Tests of tokens give their own headers. |
| `FileStamp`, `RevokedTokens`, `DoubtedToken` and two `Revision` tests in apply_test.cpp | Replaced by revisions_test.cpp, which also has `Following`. | Their mechanisms are gone. |
| `AnEditThatIsTakenBackLongAfterAFailedApplyBeginsNoWait` | Removed. | No node runs by an edit of a revision. |
| test_revoked_tokens: an empty folder, no folder, a newer file with an old folder, both on files from before the founding, and the witness that starts first | Replaced by tests over folders and roles, which demand 503 until two witnesses answer. | Stricter: a peer's word no longer opens tokens. |
| test_revoked_tokens: an edit without witnesses, and nodes that missed a reload. test_apply: files that are copied and reloaded | Replaced by tests of `--without-witnesses`, of forks, and of a token deleted by hand. | A host's edit no longer counts. |
| test_revoked_tokens: bringing one token back | Now no token or role comes back. | Revocations only grow. |
| test_revoked_tokens: revoking beside a node that is away | It expects status 4. | The node is named, and the command fails. |
| test_revoked_tokens: `reload` and `status` name the nodes | It also demands that those nodes refuse the token. | `reload` sends the revocation. |
| test_unstamped_revisions.py | Replaced by test_old_revisions.py, on a folder and a backup that 0.9.2 wrote. | An edit of 0.9.0 that was never applied, and its revision from before a resharding, need the upgrade step of applying first. |
| test_kept_revisions: an edit of `http` alone | Removed. | A host's edit no longer counts. |
| test_kept_revisions: a resharding without its first shard | 503 in place of 401. | The node cannot catch up. |
| test_kept_revisions: restores | They wait until nodes are ready before they try the token, and expect the later revision at once. | A node that is not ready refuses every token, which would prove nothing. |
| test_tried_changes: a replica with other rules | It runs before any `apply`. | Only then can a host's file count. |
| test_moved_restores: stopped nodes keep their later revision | **Weaker for rules.** Its revocation must hold and the revision must be reported, and its rules return by an `apply`. | A restore that moves nodes makes a revision. |
| test_moved_restores: a rehearsal writes no file | Its own note may change. | The folder must know the revision, to move nodes back. |
| test_after_moved_restores: witnesses are carried back | It runs `apply --without-witnesses`, and also moves every node. | It takes in the script of 6584. |
| test_hosted_tokens: a host with an old file starts first | 503 in place of 401, and then all nodes take the token with no reload. | The file does not count. |
| test_seeded_changes: a failing disk | One file fails, not two. | There is one. |
| site_checks.py | No restart excuses a revoked token or an earlier revision. `apply` may exit with 4 only for a revocation that it names, and must not exit with 0 if one misses a node. | Stricter. |
| test_sick_folders: a token beside a sick disk | The lone node answers 503 and must have the revision. It answers 401 once the others run. | It cannot catch up alone. |
| feature_checks.py | Before the first `apply`, `join` must give the files that `found` applied. | It used to refuse then. |

## Checked by another model

The list was compared with the diff of tests/. These had lost strictness without need, and have it again:

- test_moved_restores demands the stopped nodes' rules again ([9501](../bugs/9501-moved-restore-loses-later-rules.md)), and also that the restore's folder cannot undo them.
- `test_the_first_format_of_a_nodes_record_is_read` was removed and not listed. The code still reads that format, and test_old_revisions.py now tests it.

test_unstamped_revisions.py also had the only test of a revision that leaves a witness's `data_dir` to its host. It has no successor.
Every other change is as strict, or follows from a removed mechanism. Each 503 in place of 401 still refuses the token, and site_checks.py is stricter.
