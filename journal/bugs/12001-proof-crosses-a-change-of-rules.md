# 12001. A flood that the old rules spared is banned as new rules arrive

Status: fixed

## Found by

CI, in `test_a_flood_that_ended_under_alert_only_is_never_banned[sum]`. On three busy cores it failed 4 times in 24.

## Cause

The fix of [9405](9405-ban-for-flood-under-alert-only.md) tested a proof against the tracker's past rules, and left the present ones to the actor. But the actor takes new rules on a thread of its own.
A proof that the tracker made under the old rules, and the actor judged under the new, was tested against neither. Any rule that spares a flood while it is still proved could do this: `alert_only` on a sum, `bannable`, or a response with no next hop.

## Fix

The tracker marks a proof that its own rules spare. The actor still says why it is refused, and starts no ban from it under any rules.

## Test

`Leased.AProofFromUnderRulesThatSparedItsFloodStartsNoBanUnderNewOnes`. The cluster test is unchanged, and passed 40 times of 40 on the same busy cores.
