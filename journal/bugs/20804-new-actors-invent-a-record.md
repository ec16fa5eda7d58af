# 20804. Naming other actors during a flood records an attack that never was

Status: open

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "wrong", and it needs plain use. It breaks P13.

## How it showed

One address got a steady flood of four times the limit for 8 s. After 3 s, `apply` changed `actors` from 0, 1 and 2 to 4, 5 and 6.

The fresh list had the true record, and beside it a second one of 1.4 s, with no victim and no missing ingress. Such a record stands for other traffic that was over the limit by itself, and there was none.
It began 1.5 s before the `apply`, and had a higher peak than the flood. It showed in 2 of 3 such runs.
The script changes the actors four times, and got a false record of 13.8 s. Applying the same actors again gave one record.

## Cause

This is a guess from the code. A new actor has counts of the alert from before it asked for samples, and records them as the rest of the traffic.
`explain_unfetched` in attack_merge.cpp hides such a record only if it is marked partial, which this one is not, and if it shares its id with a record of an actor that heard everything.

## Fix

None.

## Test

`tests/open/cases/operations/steps_split_record.py actors` is expected to fail.
