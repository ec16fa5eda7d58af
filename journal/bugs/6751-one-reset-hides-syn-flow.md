# 6751. One RST in a flow hides its SYN flood from a limit on SYNs, and detection is full

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

Its kind is "wrong". A packet counts for each limit that it fits, and a flow record with several packets and several flags counts, but bans nobody (docs/hosts.md).

Limit SYNs to 50 pps for each host. For 25 s, send a NetFlow 9 record each second with 5,000 packets and the flags SYN and RST, as one RST among SYNs gives.

Expected an alert, or a report that such floods cannot be told. There was no alert for 125,000 packets, and detection was `full`. It showed in 2 of 2 runs, and the control passed.

## Cause

Read in the code. `TrafficMatch::fit` gives `kNo` unless the joined flags equal the limit's. A record whose flags include them may hold any number of fitting packets. Ordinary connections have such records too, so counting them all would be no fix.

## Fix

A record of over 16 packets, none of which has an ACK, is no connection and no attempt at one. If its flags include the limit's, `status` now says `host_limits`. It is not counted, since one SYN among RSTs gives the same record.

A flow of SYNs with one ACK in each record still passes. Its record is the same as that of a connection which opens and then acknowledges a download, down to the sizes of the packets. The same holds for short flows of SYNs and RSTs, which every scan gives.
Counting such records would flag ordinary clients, and reporting them would weaken detection for good wherever flow records meet a limit on SYNs. The manual says so. Limits on all traffic, on TCP and on ports count these flows.

## Test

`FlowFields.ALongFlowWithNoConnectionThatMayHideSynsIsReported`. The first case now passes. What is left shows in tests/open/cases/clients3/one_ack_hides_syn_flow.py.

## Cost

None.

## Since routers are declared

`check`, `apply` and a starting node refuse a limit on TCP flags while a router with border ports is declared to send flows. The test is `test_a_limit_on_tcp_flags_is_refused_where_a_router_joins_them`.
The report described under "Fix" and its test have gone, since no accepted limit needs them.
