# 6009. A cut-off replica that takes sums names no silent publisher, and under a raised bound its answers stay fresh

Status: open

## Found by

The outside check of freshness, run by a model.

## How it showed

Kind: promise. It needs one fault. By P4, every answer names the silent publishers, and is stale while most have been unheard for 300 ms.

Three replicas take sums, with `freshness_bound_ms = 5000`. Cut replica 0 off, and kill the other two.
Expected: stale answers that name both. Got: a fresh answer with no name after 2 s, and a stale one with no name after 8 s. It showed in 2 of 2 runs, and not without the cut.

## Cause

`SumsTaker::name_publishers` keeps the lists of the last rollup and reply, however old they are. A replica that takes updates goes by when it last heard each publisher. This was read in the code.

## Test

`tests/open/cases/core/sums_name_nobody_without_witnesses.py`
