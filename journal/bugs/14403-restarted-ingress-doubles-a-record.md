# 14403. A flood gets a second record if its ingress restarts before every actor has its samples

Status: open

## Found by

[An outside check](../runs/outside-check-0.13.0.md), run by a model: `site_routers.py --seed 144009`, under heavy loss.

## How it showed

An ingress reached only one of three actors during a flood on one host, and was restarted 2 s after it. `attacks` listed two records of the same 2.2 s: one with the victim, and one of "other traffic" that never was. Neither had `missing_ingresses`.
It showed in two runs of two. If the ingress stays down, or is not restarted, there is one true record. If it reached no actor, there is one record with no victim and no `missing_ingresses`, though P13 says that a record names an ingress that it lacks.

## Cause

Probably this: the new run's first batch lets an actor go on past the time that the old run never sent, and the record is not marked for it. What the meters counted then passes for other traffic, and is not joined with the third actor's record of the victim.

## Fix

None yet.

## Test

`tests/open/cases/routers/restart_doubles_a_record.py` shows it.
