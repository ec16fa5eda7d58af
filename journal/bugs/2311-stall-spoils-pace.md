# 2311. After one stall of a sender with no clock, its next backlog got a host under its limit banned

Status: partly fixed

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

**The cluster test still fails on overloaded cores.** With the first change, it did in 3 of 9 runs at a load near 130, in 4 of 18 with six copies on four busy cores, and in none of 10 in which the sender kept its pace.
With both changes, six copies failed 6 of 18 runs at a load near 200. In five of those the sender was behind from its first second. The sixth had two even seconds and then three uneven ones, and its host was banned during the backlog.

## Test

`ExporterClock.NorDoesOneAfterAStallThatMadeThePaceUneven`, which proved up to four times the traffic without the fix, and `NorOneThatFollowsTwoEvenSeconds`, which failed without the second change. `NorOneThatFollowsSecondsAtHalfSpeed` failed without the third.
Of 6,000 simulated senders that were even for 2 to 4 s and then stalled at random, 76 proved over 1/0.7 of their traffic before the third change, and 2 after it. The cluster test is unchanged, and was not run with the third change.
`ExporterClock.KnownIssueNorDoesOneInTheFirstSecondsOfASenderWithNoClock` is expected to fail.

## Cost

Where traffic has really fallen after an uneven second, a ban of an address that was seen before waits a little longer. A flood of 2 s can now set the pace, where that took 3 to 4 s, and so delay the next ban of that address.
With random arrivals at 100 samples a second, the third change raised the mean wait from 2.7 to 3.4 s in simulated time. At 1,000 a second it stayed at 0.01 s.

## Tried

No fix is possible for a sender that is behind from its start. One failed run sent 294, 457 and 750 datagrams in its first seconds, where 714 is the limit, and with no clock that is the same as traffic that rises past it.
The sixth run above led to the third change. The 2 simulated senders that are left are like this: the worse fell about 10% behind in each second, which is the same as traffic that falls.
