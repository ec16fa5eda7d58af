# 16405. The notes of ten routers hide the blindness of the next

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

Ten routers each had a harmless note. An eleventh carried a banned flood, and began to send records without their template. Nothing named it, and its flood's ban ended after the linger.

## Cause

A listener stopped asking its routers for troubles once it had ten of any kind. The same list decides whether the replica is blind.

## Fix

Every router is asked. Only the sentences are limited, to ten for each pair of cause and blindness, and one more sentence counts the rest with the same cause and blindness. A snapshot now formats a sentence for every troubled router, which was not timed. The inputs' thread spends at most one part in 32 on snapshots.

## Test

`ManyFlowRouters.TheNotesOfSomeHideNoBlindnessOfAnother` failed before the fix.
