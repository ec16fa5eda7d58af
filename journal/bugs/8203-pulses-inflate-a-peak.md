# 8203. Pulses through different ingresses inflate a peak

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

Three pulses of 10,000 pps, each through another ingress, had a peak of 11,100 to 11,400.

## Cause

Not traced in the old code, which took the highest of four estimates. One of them dated packets by the middle of each call.

## Fix

[Records now go by the traffic's time](../records-by-traffic-time.md). The peak is that of the traffic's own times.

## Test

`SeededRecords.PulsesThroughDifferentIngressesHaveTheirTruePeak`, and `test_pulses_through_different_ingresses_have_their_true_peak` on real processes.
The second replays a capture, and passed on 0.9.2 in its one run there. So no test was seen to fail for this bug.

Another model played the steps three times on each release, over sFlow at one in ten. Release 0.9.2 gave 9,982 to 10,250, so the bug did not show. The new code gave about 8,000, which is [9703](9703-sampled-pulses-have-low-peak.md).
