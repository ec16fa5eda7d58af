# 2311. After one stall of a sender with no clock, its next backlog got a host under its limit banned

Status: fixed

Release 0.7.0 ended it at its root: see [stating-sflow](../stating-sflow.md#intervals). The rest describes earlier releases.

## Found by

A model, while it ran the tests on busy cores.

## How it showed

`test_a_long_backlog_from_a_sender_with_no_clock_bans_nobody_and_its_flood_does[no uptime]` banned its host in 7 of 18 runs at a load near 120.

## Cause

`Arrears` took the pace from the least of three seconds. A stall of 600 ms made one of them short, so a later backlog seemed to be paid off long before it was.
That was shown in simulated time. Four later failures were traced, and had another cause: the starved sender fell behind in its first 4 s, before any pace was known.

## Fix

The pace stays within a quarter of the middle one of the three. Before three are known, two seconds that agree set it.
The pace does not fall until the sender has kept it for 4 s, and that by which it catches up then falls by 1% a second at most, within that quarter.

With the first two changes, six copies of the cluster test still failed 6 of 18 runs at a load near 200. In five of those the sender was behind from its first second, so the pace that was learned was too low.

The fourth change takes no pace for granted at the start. A sender that speeds up may have had that much traffic since it was first heard. For its first 30 s, a ban allows for that, up to 5 s more than the pace shows,
for the addresses that it had in its first 5 s. Alerts are unchanged.

**It still shows** for a queue that was there before the first datagram, for one that grows by over 5 s or lasts over 30 s while the pace seems steady, and for a sender that later slows by little at a time.
A start at 0.6 of the pace for a second still proves 1.2 times the traffic, so it can ban a host above 0.8 of its limit.

## Test

`ExporterClock.NorDoesOneAfterAStallThatMadeThePaceUneven`, which proved up to four times the traffic without the fix, and `NorOneThatFollowsTwoEvenSeconds`, which failed without the second change. `NorOneThatFollowsSecondsAtHalfSpeed` failed without the third.
Of 6,000 simulated senders that were even for 2 to 4 s and then stalled at random, 76 proved over 1/0.7 of their traffic before the third change, and 2 after it.

`NorDoesOneInTheFirstSecondsOfASenderWithNoClock`, `NorDoesASenderThatIsSlowFromItsStartAndThenCatchesUp` and `Sflow.ASenderWithNoClockThatSpeedsUp*` fail without the fourth.
Of 2,400 simulated starved senders on the cluster test's path, 646 proved over 1/0.7 of their traffic without it, and none with it. The cluster test is unchanged. With its sender slowed for the first 4 s, it failed 2 of 2 runs
without the fourth change and passed 2 of 2 with it. On busy cores it passed 6 of 6 runs without it, and 12 of 12 with it.
`ExporterClock.KnownIssueNorDoesOneThatIsTheFirstThingHeardFromASenderWithNoClock` is expected to fail.

## Cost

Where traffic has really fallen after an uneven second, a ban of an address that was seen before waits a little longer. A flood of 2 s can now set the pace, where that took 3 to 4 s, and so delay the next ban of that address.
With random arrivals at 100 samples a second, the third change raised the mean wait from 2.7 to 3.4 s in simulated time. At 1,000 a second it stayed at 0.01 s.

In the first 30 s of a sender with no clock, a flood at an address that it had in its first 5 s is banned later. After 15 s at 0.3 of the limit, ten times the limit took 0.7 s where it took 0.1 s, and twice the limit 5.5 s where it took 0.5 s, in one run each.
A weaker flood may wait until the 30 s are over, and is not banned if it ends first. A ban that begins then may end up to 5 s later. A sender with a working uptime pays nothing after its first step.

## Tried

With no clock, a backlog is the same as traffic that rises, so only never banning by such a sender would cure all of it. Allowing for the start for a whole minute was built and run: 1.4 times the limit then waited 46 s for its ban.
Taking the sender's speed from its fullest second left 119 of those 2,400 senders, since a rush shows too late in it.
The 2 simulated senders that the third change left slowed little by little: the worse fell about 10% behind in each second, which is the same as traffic that falls.
