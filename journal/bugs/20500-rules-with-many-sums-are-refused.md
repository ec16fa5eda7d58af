# 20500. Rules with 50,000 sums are refused

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0. It listed this among smaller faults, with no number.

## How it showed

Sums named `g0`, `g1` and so on were refused, because two names had the same digest. The stated limit is 65,536 sums.

## Cause

A sum's subject had 32 bits of its name's digest. Among 65,536 names, two share those with a chance of 39%.

## Fix

It has nearly 47 bits, which the reports had room for. The chance at the limit is now about 1 in 65,000. Such rules are still refused, with both names, so no sum can stand for another. Only the operator chooses names. A sum that passes between regions takes 4 bytes more.

## Test

`SubjectOfSum.TheMostSumsThatRulesMayHaveAreToldApart`.
