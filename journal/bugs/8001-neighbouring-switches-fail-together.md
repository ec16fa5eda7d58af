# 8001. Floods are missed when two neighbouring switches fail together

Status: fixed

## Found by

An outside check of 0.9.2, run by a model.

## How it showed

With four switches, 0 and 1 were killed together. Of about 240 floods, 11 to 20 were missed in the next 200 ms, in every round. The weakness was reported. Killing switches 0 and 2 missed none.

## Cause

Replica r signals through switches r and r + 1, and looks further only after 150 ms. Signals are repeated for only three ticks.

## Fix

A replica's two switches are in different sites, so one lost site delays nothing. When both die all the same, it sends its last 300 ms of signals through the next ones, and asks for the past rises. So those floods are late and not missed, even where no sites are named. See [regional ways](../regional-ways.md).

## Test

`RegionalWaysRules.ASiteOfTwoNeighbouringSwitchesMayDieAndNoFlagIsLate` and `WithNoSitesFloodsAreLateAndNotMissedWhenTwoNeighboursDie`.
