# 7070. A burst of packets ends the ban of a flood in published counts, which goes on

Status: fixed

## Found by

The outside check of the last fixes, run by a model.

## How it showed

Its kind is "wrong". By P11, a ban ends when its flood has stopped for `linger_ms`.

Track one address, with `pps = 1000` and a linger of 3 s. Publish 3,000 pps for it, with times, and go on. Once it is banned, send it 25,000 captured packets a second for 2 s.

Expected the ban to stay. It ended 3.2 s after the packets and was gone for 10 s, in 3 of 3 runs. With no packets it stayed.
The build before the fix of [bug 6952](6952-unfollowed-counts-put-off-calm.md) did the same in 2 of 5 runs, so that fix may have made it likelier. With packets for 8 s, that build's ban was gone for 20 s in one run.

## Cause

Read in the code. `Inquiry::judge_counts` follows the counts only while `counted_` is over twice `sampled_`, and both are sums over the whole case. A burst so silences the counts until they have added as much again, which took 17 s here.
By that rule a larger burst outlasts any linger. Before the fix of 6952, the counts that piled up could put off the calm for a while. Now they are dropped.

## Fix

The comparison of counts with samples begins anew when the samples show that their flood has ended, as it would in a new case.

A flood that the counts have proved is also followed while the packets account for them, so nothing piles up and nothing is dropped. This replaces the fix of bug 6952, whose test is unchanged.
Its conviction ends for that time, since the packets say better whom to ban. It returns with no new proof if later counts are still over the limit and have no packets.

Comparing only the last second or so was considered and not built. Any lag between counts and samples could then pass for counts with no packets, and ban a victim's whole prefix.

## Cost

The rule that counts must be over twice the samples stays. So under `ban_prefixes`, a prefix's ban for counts still gives way to a larger flood of packets on one of its addresses, if that lasts longer than the linger. It now returns when those packets stop. This was read in the code.
In the unit test the counts' conviction returns 0.7 s after the last packet, or 1.1 s under a `confirm_ms` of 10 s. A shorter linger than that can still leave a brief gap.

## Test

`Inquiry.AFloodOfCountsNeedsNoNewProofAfterABurstOfPackets` and `Inquiry.CountsAreProvedAfterAFarLargerFloodOfPackets` fail without the fix.
`Inquiry.OneVictimsPacketsNeitherStartNorRenewAConvictionOfItsPrefixByCounts` guards the other side.

## Since bans are leases

While packets account for the counts, those are a reading, which extends the ban. See [bans as leases](../bans-as-leases.md). `Inquiry.AFloodOfCountsNeedsNoNewProofAfterABurstOfPackets` now allows no gap at all.
