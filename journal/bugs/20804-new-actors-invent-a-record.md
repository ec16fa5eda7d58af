# 20804. Naming other actors during a flood records an attack that never was

Status: fixed

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "wrong", and it needs plain use. It breaks P13.

## How it showed

One address got a steady flood of four times the limit for 8 s. After 3 s, `apply` changed `actors` from 0, 1 and 2 to 4, 5 and 6.

The fresh list had the true record, and beside it a second one of 1.4 s, with no victim and no missing ingress. Such a record stands for other traffic that was over the limit by itself, and there was none.
It began 1.5 s before the `apply`, and had a higher peak than the flood. It showed in 2 of 3 such runs.
The script changes the actors four times, and got a false record of 13.8 s. Applying the same actors again gave one record.

## Cause

There were two. A new actor had counts of the alert from before its first samples, and took them for other traffic. And a replica that was no longer an actor kept its chronicle open: the meters went on counting, while the ingresses sent it no samples. Named again, it recorded the difference.

## Fix

A new actor now compares counts with samples only from where its samples begin. A replica that stops being an actor, or becomes one, drops its cases and samples, and cuts its open records short as a restart does.

## Test

`test_an_actor_that_is_dropped_and_named_again_invents_no_attack`. The tester's script gives one record of 24.5 s. That record names a missing ingress, though the actors between them heard all of the flood.
