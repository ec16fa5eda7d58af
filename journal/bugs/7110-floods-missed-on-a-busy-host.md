# 7110. One timed run on a busy host missed 106 floods

Status: partly fixed

## Found by

The [timed comparison](../runs/figures-0.9.2.md#the-last-fixes) of 1bfa3fe3 with release 0.9.0, run by a model.

## How it showed

One of three runs of `kestrel-margins` missed 106 of 1,454 floods, and excused 661. The machine waited 69 s for its host during that run and the `kestrel` before it. Release 0.9.0 missed none, although one of its runs waited 123 s.

## Cause

It was not traced. It may be the full machine of bugs 133 and 4037, but a regression is not ruled out. Whether the replicas reported the weakness was not recorded.

## Fix

Its two likely causes are [fixed](../real-time-heap.md): the fast thread waited for the lock of its heap, and took a wait for a core for a queue. That run cannot be repeated, so neither is proved to be its cause. The benchmark now says whether each miss was reported.

## Test

`Crossings` in `tests/unit/heap`, and `AReplicaWhoseTicksWaitForACoreKeepsRealTimeBehindAQueue`, each fail without their rule.

## Later

The dating of a Welcome now has its test, `AfterAWaitForACore` in `tests/unit/fast`, and a steady tick allocates nothing. Both suspected causes are thus fixed and tested, but the run still cannot be repeated.
