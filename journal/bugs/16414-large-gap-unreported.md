# 16414. A loss of over a million flow records is not reported

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

An IPFIX router's path was cut for less than its `silent_after_ms`, while its number gained 1.1 million. No counter or cause showed the loss, though a gap of a million was reported.

## Cause

A step of over 2^20 began a new run of numbers, whatever time had passed. IPFIX and NetFlow 5 number records, so a busy router gets that far in seconds.

## Fix

The longest step that continues a run grows by a million for each second between the two datagrams, by the router's clock, up to half of the numbers' range. sFlow keeps the fixed bound, since it numbers datagrams.

## Test

`FlowLimits.ALongOutageOfABusyRouterIsReportedInFull` failed before the fix. `ARestartAfterALongOutageIsNoGap` guards the other side.
