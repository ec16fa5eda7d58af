# 601. `limits` overlooked bursts, and its suggestion banned ordinary traffic

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Bursts of 0.4 s at ten times the steady traffic were not recorded.

## Cause

With no limit, a key was measured only after a whole second's survey had named it. The script passed once on 0.5.0 before this fix, but a unit test with a shorter burst among 30 steady keys did not.

## Fix

In each round of 50 ms the survey names up to four more keys by each counter that have had as much as the busiest key has in 10 ms. Their cells are still there, and are listed.

## Test

`Peaks.AShortBurstOfAQuietKeyIsRecorded`. The script that first showed it passes.

## Cost

One more hash insertion for each sample of the survey, and a few more entries on the lists.

## Tried

I did not give the meter a moving limit of its own. After one attack it would have hidden every ordinary burst, which `--except` needs.

A group whose prefixes are all far quieter than the network's busiest, and under 0.6 of their limit, is still not recorded.
