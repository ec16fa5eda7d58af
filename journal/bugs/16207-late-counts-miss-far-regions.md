# 16207. Counts that came half a second late reached no far region

Status: fixed

## Found by

A model that tested detection on 0.13.0, with real processes.

## How it showed

Clients published each second's counts 0.55 s after it ended, in regions 340 ms apart. Only its own region flagged ten times the limit, and detection stayed full.

## Cause

An ingress takes counts that are up to 650 ms old. Meters and replicas applied the same age after the path had added to it, and a meter dropped such sums without a note.

## Fix

What comes from another region may be older by the longest path and 50 ms, and at most 950 ms old. Sums that are older still put their region in doubt, and are reported as a gap.

## Test

`CountsThatTheirIngressTookInTimeAreFlaggedInEveryRegion` and `SumsThatComeTooLateToCountAreReported`, with the mutants `paths_age_counts` and `late_sums_unsaid`. The first script passes.

## Cost

With regions, a meter keeps its cells for up to 300 ms longer.
