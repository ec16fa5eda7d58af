# 1294. No rule paged in a library's cluster while nothing was saved

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

Two witnesses were cut off from a replica that embeds the library. The only alert was a pending ticket.

## Cause

Both clauses that [712](712-no-page-when-nothing-is-saved.md) added to `TallycastNotSaving` needed a replica's metrics, and embedded replicas serve
none.

## Fix

The clause on the witnesses' syncs also holds where the replicas embed the library.

## Test

A case in `packaging/prometheus/alerts_test.yml`. The script that first showed it passes.

## Cost

The rule also pages when no program of such a cluster runs, since the witnesses' metrics do not tell that from a cut.
