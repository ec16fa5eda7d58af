# 6225. An edit of `http` alone is passed over, so witnesses whose ports are taken cannot start

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "hang". While the witnesses are down, an edit of the last applied folder takes effect at a restart (docs/apply.md).

Apply once, and kill all nodes. Let another program take the HTTP ports of two witnesses. Give them other ports in the last applied folder, copy it to the hosts, and start the nodes.

Both should start. Both exited with "Address already in use" for the old port, and `apply` needs two witnesses. With an unrelated token added too, both started. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4308: 0.9.0 passes.

## Cause

`differs_from` in src/detector/config/settings.cpp compares `ClusterDigests`, which leave `http` out.

## Fix

The comparison covers the whole cluster, as `cluster_text` writes it.

## Test

`test_an_edit_of_http_alone_counts` in tests/cluster/test_kept_revisions.py.

## Cost

None.
