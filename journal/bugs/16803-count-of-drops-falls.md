# 16803. The count of dropped packets falls when a replica restarts

Status: open

## Found by

A model that tested the web page of 0.13.0.

## How it showed

After floods had been policed, all replicas were restarted in turn. The count fell from 1.37 million to 142,646, with no note.

## Cause

It is the sum of what each running replica has dropped since it started.

## Fix

None was tried.

## Test

There is no script yet. The steps above show it.
