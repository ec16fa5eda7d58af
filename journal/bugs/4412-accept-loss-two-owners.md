# 4412. After `accept-loss`, two replicas count the same samples

Status: open

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/accept_loss_two_owners.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

After a power cut all three witnesses have empty folders. All nodes start, and the operator runs `accept-loss` 9 s later.

Each packet should count at most once. For about half of the routers, all packets from the start until the command count twice, however long the operator takes. It showed in 2 of 2 runs. In the last, 680 of 1,088 packets counted twice.

## Cause

As in 4410. Read in the code.
