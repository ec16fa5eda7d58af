# 150. Memory grows with restarts

Status: open

## Found by

A reading of the project's records, by a model.

## How it showed

A witness grew from 68 to 83 MiB in a soak of 0.3.0.

## Cause

Each past life keeps 384 bytes, which is documented. The rest is untraced.

## Fix

None yet. No soak has been run on 0.5.0.

## Test

None yet.
