# 910. Refused bodies took gigabytes

Status: fixed

## Found by

The outside check of stress and guards, run by a model.

## How it showed

100 callers with 1 MiB of small objects each took a replica from 54 MiB to 1.9 GiB, and all were refused.

## Cause

Each connection's thread built a whole tree before anything was counted.

## Fix

A publish is refused before a tree is built if it has over 80,000 values, and only four trees exist at a time. The finder's script
passes.

## Test

`JsonInput.RefusesWhatIsPastThem`.

## Cost

At most four publishes are parsed at once in a replica.
