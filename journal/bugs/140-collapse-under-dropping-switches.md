# 140. A large cluster whose switches dropped datagrams collapsed for good

Status: open

## Found by

A reading of the project's records, by a model.

## How it showed

400 replicas on 0.3.0 missed most floods and did not recover.

## Cause

Unknown for the present code.

## Fix

The backing off of 0.4.0 aims at it, but the run has not been repeated.

## Test

None yet.
