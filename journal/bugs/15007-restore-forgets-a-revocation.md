# 15007. A restore forgets a revocation of which no record is left

Status: assumption

## Found by

A review of the exceptions in the promises of release 0.13.0, by a model.

## How it showed

By the code: the backup, the operator's folder and every node that answers are from before a revocation, and the token then works again.

## Cause

Every copy of the revocation has been lost.

## Why no node can do better

In one history a token is revoked after the backup, and then all that was written since is lost. In the other it is never revoked, and the same is lost. The backup, the folder and the nodes have the same bytes in both. The token must fail in the first, and work in the second, since a restore brings the cluster back.
To revoke every token at each restore would be safe, but would lock out all clients just after a disaster. One later copy is enough: a node that returns passes its revocations on.

Release 0.9.2 could also drop a token by a restart from an edited file. Its folder then says only that the token was once listed. A host whose file is merely older than the token has the same folder and file, and to revoke there would spread to all nodes for good.
No command confirmed that revocation, so P12 does not cover it, and the first `apply` or `reload` makes it. Nothing was changed.
