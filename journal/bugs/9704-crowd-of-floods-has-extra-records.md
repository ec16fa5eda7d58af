# 9704. Thousands of floods on starved cores have extra records

Status: open

## Found by

A model played 2,000 floods of 40 pps for 6 s on as many hosts, under `host_pps = 10`. Four replicas shared four cores, on a machine with five times as many busy threads as cores.

## How it showed

Two runs listed 4,540 and 2,882 records. One run of release 0.9.2 listed 2,000.
In the second run a host often had two that overlapped: a part of the flood by its samples, and one by the meters' sums. No record had `missing_ingresses`.

## Cause

It is not proved. [9702](9702-samples-expire-before-their-record.md) loses samples in this way. So may an ingress that packs its batch after the sampler has thinned them.
What the meters counted beyond the samples then gets a record of its own, which under a host's limit names the same victim.

## Test

`tests/open/cases/record_figures.py crowd`.

## After the fix of 9702

One run, at a similar load, had no second record for any host. But it had only 872 records after 25 s, so it shows little. Its log had no ban by then either, as in the second run above. The first run, and that of 0.9.2, had logged all 2,000.
