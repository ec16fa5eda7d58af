# 9551. An actor that is cut off widens a Flowspec rule to a blackhole

Status: fixed

## Found by

A reading of the code of leases beside that of grants, by a model that wrote neither.

## How it showed

An actor with no grant had a rule for one kind of traffic. When the flood changed, it announced further rules, wider ones or a blackhole. The host may have been unbanned at the other actors, whose answer says only that this one may *keep* the ban.

## Cause

`Lessor::review` asked for leave to start only where the prefix had no lease at all. Any other remedy passed for a renewal.

## Fix

A remedy that no standing lease takes in needs the same leave as a new ban. Until then its proof counts as a reading, or the narrow rule would run out during its flood.

## Test

`Grant.AnActorThatIsCutOffKeepsARuleWhileItsFloodGoesOnAndDoesNotWidenIt` in tests/unit/act/grant_test.cpp.
