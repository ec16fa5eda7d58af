# 9406. A ban lasts 3.5 s too long when new rules take its flood's limit away

Status: fixed

## Found by

`history.features` failed in two of four runs, each with an `apply` that renamed the groups just after a flood.

## Cause

A flood counts as going on for 3 s after each verdict that says so. Once its limit was gone, no verdict told of its end. The first guess was bug 9652, and the second the routers' long intervals. But these bans were confirmed, and ended 3.3 to 3.6 s after the `apply` wherever that fell.

## Fix

When the rules change, no flood counts as going on until a verdict says so again.

## Test

`history.features` passed three of three runs afterwards, one with an `apply` at such a moment. No scripted test shows it.
