# 6503. A sampler that no record uses scales unsampled flows, and a harmless host is banned

Status: fixed

## Found by

The outside check of flow definitions, run by a model.

## How it showed

- **Kind:** wrong.
- **Promise:** Bans go by the lowest rate that may hold.
- **Steps:** The input has `sampling = 1`. A NetFlow 9 router sends unsampled flows that name no sampler. Its table of samplers lists one of 1 in 100, which another monitor uses.
- **Expected and got:** Expected 12,000 packets and no ban. Got 1,200,000 and a ban. It showed in 2 of 2 runs with a scripted exporter, and passed with the trigger left out. It is a regression: the release before passes.

## Cause

The fix of 4513 files a sampler's rate for records that name none. `Candidates::add` takes that guess as sure once the template is repeated. The datagrams are like those of 4513, so the two bans cannot both be right. This was read in the code.

## Fix

That rate proves no more than the input's, and `status` reports `ipfix_unsure_rate`. A sampler that is listed with a name, as in the public captures of Cisco's routers, is not applied to such records at all.
One with no name still scales the totals. Those datagrams equal the ones of bug 4513, where it must, and their scope says that the rate is the whole system's.

## Test

`FlowRates.ASamplerThatNoRecordNamesProvesNothingAndOneFromANamedListDoesNotCount`. It failed on the code before the fix, and the first case now passes. The first case is `tests/open/cases/definitions/unused_sampler_bans.py`.

## Cost

A router like that of 4513 needs its true rate in `sampling` for alerts and bans.

## Since routers are declared

The declared rate of 1 is the lower, so it counts in the totals too. The router is named until `sampling_overrules` is written. A router like that of 4513 declares its true rate, and both are right. The tests are `DeclaredFlows.ASamplerThatNoRecordUsesScalesNothing` and `test_each_counts_exactly_and_only_the_flood_is_banned`, which judge the total.
