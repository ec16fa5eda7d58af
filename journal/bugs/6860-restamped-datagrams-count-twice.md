# 6860. A router that stamps each collector's datagram by itself counts twice

Status: fixed

## Found by

The model that worked on bug 4015, in the control of that bug's script.

## How it showed

A router sends the same samples under the same numbers to two replicas, and reads its uptime for each. So some datagrams are equal, and others differ by a millisecond. 106 of 150 packets counted twice.

## Cause

Read in the code. One equal datagram makes `TrailReading` go by numbers alone. `by_number` then takes a stretch whose ends have other hashes for another run, so the second replica claims all of it.

## Fix

Under [declared owners](../declared-owners.md), only the owner counts. At a move, a datagram is known by its number and a print of its body, which leaves the uptime out.

## Test

`Routers/Move` with `restamps`, and `test_a_router_that_names_another_agent_and_uptime_to_each_replica_counts_once_across_a_move` in tests/cluster/test_owners.py, judge the total.
