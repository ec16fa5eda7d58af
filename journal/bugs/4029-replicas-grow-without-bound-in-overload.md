# 4029. Replicas grow without bound in an overload

Status: fixed

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

In an overload of two minutes, replicas grew to between 2 and 5 GiB, until 125 GiB were gone and the kernel killed five. It is not known whether the memory is the library's or the benchmark's.

## Cause

The memory was the library's. When a `before_tick` hook filled its adder, `TickSource` emptied the adder into the open tick, with no bound, and a tick keeps about 80 bytes for each add. The benchmark's hook feeds all that it has missed. So a late tick took memory for its whole backlog, the page faults made the next one later, and the memory was never given back.

It showed again on 0.9.0 with 40 uneven replicas of 2,500 prefixes a tick, which were confined to two cores during the run. The busiest grew from 130 MiB to 1,900 MiB within a minute.

## Fix

After 524,288 adds in one tick, a hook's adds go to the adder's slower table, like those of any other thread. That table has one place for each key. In the same experiment, with a less optimized build, no replica passed 240 MiB.

## Test

`Dates.AHooksBacklogTakesBoundedMemoryAndIsAllCounted` grows by 168 MiB without the fix.

## Cost

The adds past that bound share one interval, as in any adder that overflows.
