# 21103. A move still counts twice if only some of a router's domains are named for each collector

Status: fixed

## Found by

A model as tester of the fix of [20300](20300-domains-for-each-collector-count-twice.md), on 7612ecf4. Its kind is "wrong", it breaks the promise that a move never counts anything twice, and it needs only plain use. Release 0.13.0 has it too.

## How it showed

One NetFlow probe of a router sent the same datagrams to both replicas, and another had a source id for each. After a move, 219 of the second probe's 1,010 packets had counted twice. It showed in 2 of 2 runs.

## Cause

`Handover::judge` takes one end that has come, in `has_met_`, as proof that all of the router's parts have the same names at both replicas.

## Fix

A part with no end is left out, and reported, until 2 s after the latest end that has not come. In the tester's script, that left out 179 of the second probe's 999 packets.

## Test

`Handover.APartWithNoEndWaitsForAnEndThatHasNotComeThoughAnotherHas`.
