# 6702. An alert outlasts its flood while the list is full or nothing is heard

Status: fixed

## Found by

A [comparison of the manual's pages](../contradictions.md) with the code, by a model. Nothing was run.

## How it showed

By P8 an alert ends after its flood, whichever other node has failed. None ends while over 131,072 prefixes are listed, or while no meter is heard.

## Cause

`AlertBook::prove_calm` in src/detector/alerts/alert_book.cpp needs a report whose floor and shortfall are within the limit. A full list raises the floor, so a prefix's absence from it proves nothing.

## Fix

None has been tried. A meter could keep a bit for each key that it has flagged, and list that key once more when it has become calm, whatever the floor. While nothing is heard, a flood that has ended looks like one that goes on, so the alert has to stay.

## Test

`KnownIssues.AnAlertEndsWhileTheListIsFull` and `KnownIssues.AnAlertEndsWhileNoMeterIsHeard` in tests/unit/detect are expected to fail. The first gives the book lists with a raised floor, and does not fill a real meter.

## Since bans are leases

No ban rests on an alert that merely stays. A full list now ends the alert of a flood that was over twice its floor and is no longer on it, which `AlertBook.AFullListEndsTheAlertOfAFloodThatItWouldStillShow` shows. If that flood goes on under the floor, it is one of those that `too_many_floods` says may be missed.
What is left is blindness, which is reported: no meter is heard, or the flood is too small for a full list to show. Its alert stays until it can be seen, as `Sums.AnAlertStaysWhileNoMeterIsHeardAndEndsOnceOneIs` shows. The bit for each key was not built, since cells under the floor are not reviewed at all.

## Checked by another model

The argument holds while no meter is heard. For a flood that is too small for a full list it shows only that the fix is dear, since a meter could go on reviewing the cells that it has flagged. So that half is a limit of this design and no impossibility.
That half therefore stays open, with no script. It needs over 131,072 listed prefixes, is reported, and holds no ban.

## Since doubt has a date

A full list is now a [doubt](../doubt-is-not-calm.md), and an alert that it lacks for a hold time ends as having lost sight of its flood. The rule for floods of twice the floor is gone, since it called them calm with no proof.
`AlertBook.AFullListEndsAnAlertAsCalmOnlyIfItWouldShowAnyFlood` replaces its test. An alert still stays while no meter is heard at all, as the manual says.
