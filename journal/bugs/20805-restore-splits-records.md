# 20805. A restore splits the record of every attack that is under way

Status: fixed

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "promise", and it needs plain use.
It breaks P13, and the rule of docs/detection.md that pulses are one attack unless they are over `hold_ms` apart.

## How it showed

One address got a steady flood for 8 s, with a `hold_ms` of 5,000. A restore after 3 s took about half a second.
The fresh list had two records, of 3.0 s and 5.2 s, and neither named a missing ingress. It showed in 3 of 3 runs, and with no restore there was one record.
A stop of the whole cluster for a resharding did the same. Restarting the actors one at a time did not. The manual says only that the lists of alerts begin afresh.

## Cause

It was read in the code. All actors start again together, so each closes its entry as interrupted, and opens another.
`take_if_over` in attack_merge.cpp ends an attack unless some report outlasts the start of the next. It does not compare the gap with `hold_ms` when all reports were interrupted.

## Fix

It has the cause of [16806](16806-restart-of-all-actors-splits-a-record.md), and went with that fix: an open entry says until when more traffic would be a part of it.

## Test

`Records.WhatADeadActorHadYetToWriteDoesNotSplitAnAttack`. The tester's script gives one record of 8.8 s.
