# 10202. Renaming a router, or closing its listener, loses the records that wait for a template

Status: fixed

## Found by

A model that read the code while it fixed [4441](4441-stop-loses-waiting-records.md).

## How it showed

Records wait for their template, and an `apply` gives their router a name. They are in no total, and nothing reports it. The router's templates are forgotten too.

## Cause

A listener kept its decoders by the router's name, and dropped those whose name was gone. A listener that was closed dropped all.

## Fix

A decoder follows its router's address. A listener that is closed leaves a bequest, as a replica that stops does.

## Test

`test_they_outlast_a_change_of_their_routers_name` judges the total, and fails on 0.10.0.
