# 16501. A flood passes whole, and another host's harmless traffic is dropped in its place

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0.

## How it showed

One of the two hosts of [bug 16514](16514-harmless-host-is-banned-for-anothers-flood.md) was flooded briefly, and then the other. All 200,000 packets a second of the second flood passed, while the first host lost 88% of its 2,000.

## Cause

`DropBook` and `Shares` kept their entries by digest, so the second host's readings drove the first host's rule.

## Fix

Both keep them by [the whole subject](../whole-subjects.md).

## Test

`DropBookTest.HostsThatShareADigestAreEachHeldToTheirOwnRate`. In the tester's script, 20,055 packets a second now pass a limit of 20,000, and the other host loses none.
