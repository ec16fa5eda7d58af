# 132. With one witness dead, restarting another stops all saving

Status: fixed

## Found by

A reading of the project's records.

## How it showed

A starting witness waits for both others, so two intact disks save nothing until the third host runs again.

## Cause

Suppose that witness 2 is dead and witness 0 starts. An update may have been saved by 0 and 2 alone, and 0 may now have an old copy of its disk, which is one fault and is promised to be safe. The running witnesses then hold exactly the bytes that they would hold had that update never been made. If they went on, a fresh answer would lack a saved update.

## Fix

That argument was taken as proof that no fix is possible. It holds only if the second failure comes before the survivors can react. They now [fence the third and seal](../lost-site.md), after which either may restart with any disk.
A restart in the 2 s before that, or 10 s if the third's host is silent, still waits for the third.

## Test

`tests/sim/seal_rules_test.cpp` with its mutants, the seeds of the kind `lost-site`, and `tests/cluster/test_lost_site.py`.

## Cost

A witness that has been cut off for 10 s returns only through both others.
