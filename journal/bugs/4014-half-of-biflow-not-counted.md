# 4014. Half of a biflow is not counted

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Half of the traffic is not counted, often with no report. The manual of 0.9.0 excused this by the assumption that begins "A biflow follows".

## Fix

It is now reported. Once an exporter has shown a reverse in elements 23 and 24, by more packets or far more bytes than came, all that it puts there is weighed as unreadable for an hour.

That reverse is still not counted. The standard has the same packets as they leave in those elements, and a router that fragments or copies packets sends the same record as a probe that means the reverse. Counting it would then ban a host for what it sends.

## Test

`FlowRates.ASmallerReverseIsReportedOnceALargerOneHasShownWhatItIs`. It failed on the code before the fix.
`KnownIssuesOfFlows.TheReverseOfABiflowCounts` shows what is left, and is expected to fail.

## Cost

None.

## Since routers are declared

`reverse_in_out_counts` says what elements 23 and 24 hold. Without it, a router that reports more leaving than came is named. The test is `DeclaredFlows.AnswersInThePlaceOfDeparturesCountIfTheyAreDeclared`.
