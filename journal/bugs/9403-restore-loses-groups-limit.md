# 9403. After a restore, a host is banned by another limit than its group's

Status: fixed

## Found by

The first whole run of the tests after bans became leases. It was never released.

## Cause

Stored proofs had been judged again by the victim's address. That went with them, so the limit of the enclosing prefix proved the ban.

## Fix

The proof of a part takes the limit of its own address. Where that has a longer window than the enclosing prefix, it errs towards no ban until the prefix is tracked again.

## Test

`test_a_host_keeps_its_groups_limit_when_a_restore_takes_its_prefix_away` failed in four of four runs before.
