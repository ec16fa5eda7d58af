# 10401. A second lost core can hide a short flood

Status: open

## Found by

750 fresh seeds of `simulate --trial map`, run by a model. Seeds 387 and 758 failed.

## How it showed

Two regions lost their cores within half a second, and the first came back just after the second died. In seed 387 one replica never flagged a flood of 30 ms at 1.15 times the limit, which all others did.
In seed 758 nobody flagged one of 100 ms that entered by a replica which had turned to the second core. A third core worked throughout.

## Cause

It is inferred from the runs' stories, and not confirmed. The replicas ended up at the restarted meter. That lacks the sums which other regions sent while it was down, and has no past rises to give.

## Fix

None yet. A meter that hears another's new run could send its large sums of the last 650 ms again, which the rule of the greatest makes harmless.

## Test

The two seeds, on the commit that added this file. One lost core at a time missed nothing in those runs.

## Cost

None.
