# 16307. A fresh read had a part of a publish while its replica stopped

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

Eight threads read 100,000 keys at a replica that takes updates, while `stop` was called. Two keys that were always published together came back with different totals, marked fresh.

## Cause

A long read freezes the totals, but must first wait for the end of a turn that has let it in between two trains. A stop ended that wait too, so the turn went on merging between the parts of the read.

## Fix

A stop ends only the wait for fairness to the thread. The wait for the turn always ends by itself, because the thread finishes its turn before it halts.

## Test

`NoLongReadHasAPartOfAPublishWhileItsReplicaStops` in tests/unit/library/whole_publishes_test.cpp.
