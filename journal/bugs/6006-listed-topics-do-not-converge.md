# 6006. With the switches and witnesses down, replicas that list the same topic keep different totals

Status: open

## Found by

The outside check of convergence, run by a model.

## How it showed

Kind: promise. It needs several faults. By P3, subscribers that reach each other have the same totals within 1 s, with no switch, if a running node holds each update.

Run two replicas with `--subscribe 0`. Cut one off for 0.5 s, while the other saves a publish. Kill the witnesses and switches, and end the cut.
Expected: 1 packet at both. Got: 1 and 0, still after 10 s. It showed in 2 of 2 runs, one with updates and one with sums. Neither showed it when the publisher took all topics.
Unlike in bug 141, a running replica has the update.

## Cause

`Peers` leaves out every replica with `serves_peers = false`. So `Subscriber::compare_vectors`, `PeerTotals::ask_peers` and `ReplicaMachine::tell_saved` never address one, and the replica does not learn what it lacks. This was read in the code.

## Test

`tests/open/cases/core/listed_topics_do_not_converge.py`
