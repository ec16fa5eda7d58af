# 96. Junk for the fast lane starves the host

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

300,000 junk datagrams a second left a forwarding process 4% of its core.

## Cause

A real-time thread read every datagram of a fast kind, whoever had sent it.

## Fix

Only the cluster's own addresses reach the fast lane's socket.

## Test

- `Udp.OnlyItsPeersReachTheFastLanesSocket` in `tests/unit/runtime/udp_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It was not judged at first, because its core was busy. A second run passed: a bystander kept 34% of the core under 145,500 such datagrams a second, and 26% under junk for the exact lane.

## Cost

None was recorded.
