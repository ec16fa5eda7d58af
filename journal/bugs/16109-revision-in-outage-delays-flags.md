# 16109. After an `apply` during an outage, no flood was flagged for 2 s more

Status: fixed

## Found by

A model that checked records of 0.13.0 against every promise.

## How it showed

One router was declared. Both switches were paused for 6 s, and a token was applied meanwhile. Captured floods at other replicas were missed for 2 s after the outage.

## Cause

A meter refuses a sender that has been away until the rumour has stood for 2 s at both, so that no router counts twice. That held for replicas with no routers too. It also held for a meter that had taken nothing for seconds, and so had nothing to count twice.

## Fix

A replica that does not follow the rumour has no mark. A meter that took no marked frame in the 2 s before the news need not wait, and signals that sat out the pause in a socket do not count as taken.
A replica with routers still waits if it learns of the news only when it returns, and so do the sums of a region that ran apart. Those may really hold a router twice.

## Test

`ARevisionDuringAnOutageDelaysNoFlagAfterIt` failed before. In the first script, all ten floods are now flagged, within 13 ms.
