# 9602. A draft counts routers in series twice, and names neither

Status: fixed

## Found by

A model that tested `exporters draft` with sparse samples. No release had the bug.

## How it showed

Two routers in series sampled different flows. The draft listed the link between them as a border port, with no comment of its own, and `apply` took it.

## Cause

Only shared flows gave a warning, and a warning did not stop an `apply`.

## Fix

Where the draft and the declared routers that it hears have more than one border port in all, each list is written after a `"?"`, which `check` refuses.

## Test

`test_a_draft_of_routers_in_series_that_sample_different_flows_is_refused_until_its_ports_are_chosen` failed before the fix.
