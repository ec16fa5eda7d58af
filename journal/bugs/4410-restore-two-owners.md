# 4410. After a restore, two replicas count the same samples

Status: open

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/restore_two_owners.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

Eight routers send to two replicas. All three witnesses lose their folders. `backup` and `restore` run while the witnesses are stopped, which the guide allows, and those start 8 s later.

Each packet should count at most once. For about half of the routers, all packets until the witnesses start count twice. It showed in 2 of 2 runs. In the last, 499 of 824 packets counted twice.

## Cause

`owned-exporters` names no history, so `ExporterOwners::poll` goes by it in the new one. The new register is empty, so the other replica can make the record in `Ownership::enter`, and counts all that it has held. Read in the code.
