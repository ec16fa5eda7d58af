# 4013. A flow record with a wrong start bans harmless traffic

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Harmless traffic is banned. The manual of 0.9.0 excused this by the assumption that begins "A flow record states its true start".

## Fix

One wrong start can be seen: an exporter that keeps no times, and writes the present as both start and end. While none of its flows has had a length, one that claims over 10,000 packets in no time has no usable start. It enters only the totals, and is reported as `ipfix_no_times`.

No fix exists for the rest. A minute of 2,000 pps whose record claims one second is, byte for byte, the record of a true burst of 120,000 pps, and each later minute equals the next pulse. Sparing the first would spare every flood that comes in pulses.
The assumption in the manual therefore stays.

## Test

`FlowLives.LargeFlowsThatAllTakeNoTimeHaveNoUsableStart`. It failed on the code before the fix.
`KnownIssuesOfFlows.AWrongStartMakesTrafficNoDenser` shows what is left, and is expected to fail.

## Cost

Such an exporter needs `exporter_hold_ms` for its alerts.

## Since routers are declared

A flow's interval is at least the declared timeout, whatever start it states. That replaces the fix above. A router whose real timeout is longer, and whose starts are wrong too, falls under the assumption that a router does what its declaration says. See [the design](../declared-measuring.md).

`DeclaredFlows.AWrongStartMakesTrafficNoDenser` was the expected failure, and passes.

Another model checked the argument, and it holds. Under a true timeout, no flow is longer than its interval. Past that, the record equals that of a real pulse.
