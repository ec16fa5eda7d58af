# 16310. A `declare` that lacked memory aborted the program, or later said OK without its keys

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

A program with 20 MiB to spare grew a variable by a million keys. With sums it was aborted. With updates it got `TALLYCAST_ERROR`, though the cluster had grown, and a repeat gave OK while adders still refused the new keys.

## Cause

The fast thread passed on only one type of exception to the caller whose work it did. The node also noted a variable's new size before it had the memory, so a repeat found nothing to do.

## Fix

The fast thread passes on every exception, and the size is put back if growing fails. In C, a lack of memory gives `TALLYCAST_UNKNOWN`, since the cluster may have grown. [Running out of memory](../running-out-of-memory.md) has the design.

## Test

`ADeclareThatFailsHasChangedNothingOrGivesTheKeysWhenRepeated` in tests/unit/shortage/shortage_test.cpp.
