# 1234. An alert names an allowed address as its victim

Status: fixed

## Found by

The outside check of the newest fixes, run by a model.

## How it showed

Beside a busy allowed address, the alert and the history named that address, and the attack stayed active over 10 s too long. The ban was right. It is what remains of [77](77-rule-covers-part-of-prefix.md).

## Cause

`Tally::flush` gives the samples of allowed addresses the key of the prefix around them.

## Fix

Those samples have no key, so no inquiry gets them. The prefix's totals still have that traffic, so they no longer convict a prefix that has an allowed part. No ban could have covered it.

## Test

`test_a_busier_allowed_part_is_not_named_as_its_victim` and `test_nor_does_it_convict_the_prefix_around_it` in `test_what_enters_rates.py`. Each failed without its half of the fix. The script that first showed it passes.

## Cost

`/v1/sample` no longer has packets to an allowed part of a prefix.
