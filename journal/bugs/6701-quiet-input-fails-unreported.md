# 6701. A quiet input's failure is reported after more than 2 s

Status: partly fixed

## Found by

A [comparison of the manual's pages](../contradictions.md) with the code, by a model. Nothing was run.

## How it showed

P9 reports blindness within 2 s. An input that is usually quiet gets 16 times its usual gap, and an exporter of flow records twice its longest interval.

## Cause

`Pulse::patience` in src/detector/inputs/pulse.hpp waits for 16 mean gaps, up to 2 minutes. Until its next datagram is due, a quiet exporter and a dead one look the same.

## Fix

A router is silent after its declared `silent_after_ms`, and no longer after a multiple of its usual gap. The default for sFlow is 1.5 s. A router that is quiet for longer is called blind until its operator states how long it may be.

An interface has a `silent_after_ms` too, which is 1.5 s by default. It holds for all frames and for tracked traffic.

## Test

`test_a_quiet_router_is_missed_after_its_declared_silence_even_by_an_owner_that_has_restarted`, in tests/cluster/test_owners.py, and `IsSilentAfterItsStatedTimeHoweverQuietItUsuallyIs` in `interface_test.cpp`.

## What is left

The pace is still guessed for a part of an input that goes on otherwise, such as one of several routers that mirror into one tunnel.
