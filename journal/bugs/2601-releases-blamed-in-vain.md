# 2601. `status` blames releases that work together

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

During an upgrade from 0.5.0 to 0.5.1, any other problem made `status` add that the releases may not understand each other.

## Cause

It compared the releases' names.

## Fix

A node states the version of its wire format, and the releases 0.5 are known to have 4. Releases are named only if those differ or are unknown.

## Test

`ReleasesWithOneWireFormatAreNotBlamed` in `tests/unit/service/answers_test.cpp`.

## Cost

One more field in `/v1/status`.
