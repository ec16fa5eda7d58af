# 8109. A lone replica counts records as left to another owner

Status: fixed

## Found by

A model that compared release 0.9.2's counters with its totals.

## How it showed

Twenty routers began to send to the only replica. `traffic_matched_packets` was 38,216 for a total of 40,288, and `sflow_left_to_owner` was 42.

## Fix

A sample was entered in the counters by the state of its gate when it came. One that is kept now enters them when its fate is known, unless it has entered the rates already.

## Test

`test_a_lone_listener_leaves_nothing_to_another_owner`, in tests/cluster/test_owners.py, compares both counters with the total.
