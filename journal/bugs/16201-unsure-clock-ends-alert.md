# 16201. When a region lost its time server, a live alert ended and its ban was lifted

Status: fixed

## Found by

A model that tested detection on 0.13.0, with real processes.

## How it showed

A host got twice its limit through four ingresses. Their hosts then called themselves unsynchronised. The alert ended after 7 s and the ban after 10 s.

## Cause

A meter thins what an unsure clock has dated, so that it raises no false flag. The thinned rate also served as proof of calm.

## Fix

For each subject on its list, a meter keeps what it has thinned away in cells of their own. The two together are an [upper bound](../doubt-is-not-calm.md), which alone can end the alert.
A subject that has left the list has no such cells. So pulses that are over a second apart, and too thinned to be flagged anew, still end their alert as calm.

## Test

`AnUnsureClockEndsNoAlertBeforeItsFloodAndKeepsNoneAfterIt`, with the mutant `thinned_is_calm`, which is the old code. The first script passes.

## Cost

One look into the list for each thinned record, and a second cell for those of listed subjects. Sure clocks pay nothing. It was not timed.
