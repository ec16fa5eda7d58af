# 137. The threat model understated what the API token can do

Status: fixed

## Found by

A reading of the project's records.

## How it showed

The guide said that the token could read and publish. It could also ban, unban, accept a loss and write the actors' table, and
nodes sent it in clear ten times a second during an alert.

## Cause

The table was written before actions existed, and nodes borrowed the token.

## Fix

Calls between nodes rest on the cluster key (bug 757). What remains is an operator's power, and the threat model now lists it, and
says who can learn the token.

## Test

tests/cluster/test_guards.py.

## Cost

There is still no TLS and no read-only token. Both are features.
