# 4037. A carpet that fills the machine hides most floods

Status: partly fixed

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

Under a carpet that filled the machine, 99% of the floods were missed. That run and five others had not come to rest when the benchmark's wait ran out.

## Cause

A late tick has a record of each key for every 15 ms that it spans. Making, copying and metering those takes the cores that the next tick needs. So ticks fell 1 to 2 s behind, where counts are too old for any flag, and floods of every size were missed.

## Fix

A tick that is over 15 ms late shrinks the number of keys in its signals in proportion, down to about four frames' worth. That grows back within 19 timely ticks. The largest two frames' worth always go. The other heavy keys take turns by the common time, so that all ingresses send the same ones. The cut covers what is left out, so `status` says `cuts`.

These are single runs of 9 s, with 50 replicas on four cores that other work shared, and a build at -O1. Two carpets had 5,000 prefixes each.

| floods missed | before | after |
| --- | --- | --- |
| Of 103 lone ones at 8 times the limit, beside carpets at 1.1 times | 66 | 19 |
| Of 10,103 at twice the limit, with the carpets' own | 5,036, and 10,043 and 10,077 in earlier runs | 10,075 |

**So larger floods are missed less often, and the carpet itself is still missed.** Ticks were still up to 1.5 s late. The turns have shown their worth only in a unit test. All of these runs came to rest within 3 s. With 160 replicas on the four cores, saving did not come to rest in 20 s.

## Tried

A trial that went down to two frames, limited the frames too, and grew by one frame a tick missed none of the lone floods where the old code missed 28, on a calmer machine. It takes over a second to recover from one pause, where P8 allows 200 ms, but it is the next thing to try. Acting only on the second late tick gained nothing. A floor of ten frames missed 38 against 75.

## Test

The `Carpet` tests in `tests/unit/fast/signaller_test.cpp`. They were not run without the fix.
`KnownIssuesOfCarpets.EveryFloodIsSignalledWhileTicksAreLate` is expected to fail. It shows that late ticks leave floods out, but not the full machine that makes them late.

## Cost

For up to 190 ms after a late tick, a carpet's smaller floods wait for their turn, and a very short one can be missed.

## Later

In 0.11.0 a carpet's alerts [cost almost no real time](../carpets.md), and `status` says that ticks are late where it used to name the switches or the limits (`Carpet.TheStatusSaysWhereSignalsHaveWaited`).
Ticks under `kestrel-carpet` are a fifth as late. Its signals and its counts still fill 32 cores, so this bug stays, and so does its expected failure.

What filled the machine was mostly [page faults](../fresh-memory.md). Four runs of `kestrel-carpet` without them missed nothing. Keys are now left out only once ticks have been late by 75 ms in all, which `Carpet.BriefWaitsForACoreLeaveNoFloodOutButRepeatedOnesDo` tests. Ticks that stay late still leave floods out, so the expected failure stays.
