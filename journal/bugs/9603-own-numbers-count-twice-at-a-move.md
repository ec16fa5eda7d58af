# 9603. A router that numbers its datagrams for each replica can count twice at a move

Status: open

## Found by

The model that wrote declared owners. Another read the code, and did not run it.

## How it shows

The router sends to both replicas, with numbers of their own. If the first number at the new owner happens to follow the old owner's last, up to 2 s of samples can count at both.

## Cause

`Handover::judge_by_time` takes such a number for the same stream going on, as when a router turns from one replica to the other.

## Why it stays

Distrusting the number would make such turns lose samples. A key that states how the router numbers would settle it, and was not built.

## Test

None. `SeededOwners` starts such numbers at 0, 1,000 or 2,000 for each replica, which makes the case rare there.
