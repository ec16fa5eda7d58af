# 1058. Raising `mbps` lifts a ban that `pps` justified

Status: fixed

## Found by

The outside check of release 0.5.0, run by a model.

## How it showed

A reload that raised only `mbps` lifted a ban for too many packets.

## Cause

Other rules judged a ban by the allowance that it had passed and by its momentary rate, and neither says how much traffic there was.

## Fix

A verdict carries the packets and bits that were proved within one period, and other rules judge those.

## Test

`Docket.OtherRulesJudgeABanByTheTrafficThatWasProved`.

## Cost

A wish has one more field, and is rewritten each time that grows by a quarter.
