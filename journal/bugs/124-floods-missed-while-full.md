# 124. Floods were missed on starved hosts while the state was `full` (also 135)

Status: fixed

## Found by

The outside checks of detection, run by a model.

## How it showed

The last outside checks of 0.4.0 and of the first 0.5.0 missed floods after waits for a core of over 100 ms.

I then stopped whole nodes or single threads for 50 to 1,000 ms, or made nodes deaf, around floods of 30 ms. Of 290 floods, 5 were missed while a replica stated a sure rate below theirs.

## Cause

There were four.

- Most weaknesses show for a second. Nothing remembered them, so a scrape or a starved poller saw only `full`.
- When only the thread that reads the inputs stalled, its counts were over 650 ms old and entered no rate. The signals went on, and said nothing of it.
- When a rise and the list of its time were both lost, later lists named the prefix but had no rate that proved the flood. That was reported as mere lateness.
- So was a proved flood that two delays together had made too old for an alert.

## Fix

Each cause stays for five minutes as a lapse, in `/v1/status` and in the metrics, and the rule `TallycastLapse` reports it. The thread that takes the lists notes the lapses, so none depends on a look in time.
A signal says when it omits counts, and every replica then reports that ingress under `silent_ingress`. The last two causes make the replica `blind`.

Three other ways were fixed before: [402](402-restart-of-aggregators-hides-flood.md), [756](756-lossy-ingress-ends-live-alert.md) and [1040](1040-quick-ingress-restart-hides-flood.md).

## Test

- `Coverage.AWeaknessThatNobodyLookedAtIsRememberedForFiveMinutes`, and `test_an_outage_is_called_blindness_until_it_ends` for the rule
- `Signals.SayForAsLongAsHeadsAreRepeatedThatCountsWereTooOldToSend` and `Coverage.AnIngressThatOmitsCountsIsNotCalledHeard`
- `Coverage.AFloodWhoseRiseAndListsAreLostIsReportedAsBlindness` and `Coverage.AFloodThatIsProvedTooLateForAnAlertIsReportedAsBlindness`

After the fix, the same faults around 400 floods caused 79 misses, counting each replica's. All were reported, at the time and as lapses. The two original runs cannot be repeated, so their own causes stay unknown.

## Cost

A signal has one more flag. Each lapse, such as a replica's restart, opens a ticket for five minutes.

## Tried

The flag was a byte of its own at first. That shifted the simulator's timing, and a leaf moved twice in `CrawlingLink.IsBypassedInTimeForAFlood`, which I did not trace. A spare bit leaves the frame as it was.
