# 14403. A flood gets a second record if its ingress restarts before every actor has its samples

Status: fixed

## Found by

[An outside check](../runs/outside-check-0.13.0.md), run by a model: `site_routers.py --seed 144009`, under heavy loss.

## How it showed

An ingress reached only one of three actors during a flood on one host, and was restarted 2 s after it. `attacks` listed two records of the same 2.2 s: one with the victim, and one of "other traffic" that never was. Neither had `missing_ingresses`.
It showed in two runs of two. If the ingress stays down, or is not restarted, there is one true record. If it reached no actor, there is one record with no victim and no `missing_ingresses`, though P13 says that a record names an ingress that it lacks.

## Cause

Asked for a flood's samples, the new run answered for the time before its start as if nothing had passed then. What the meters counted so passed for other traffic, at actors that took their view for complete.

## Fix

A run says that it has not seen the time before its start. An actor applies that only to the time for which it lacks the last run's samples, or the one complete view would be marked as partial too.

## Test

`Records.AnIngressThatRestartsBeforeItsSamplesHaveLeftIsNamedAsMissing` failed before. The finder's script on real processes gave one record in two runs of two, and was then deleted.
