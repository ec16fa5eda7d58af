# 16801. The record of a policed attack names no action

Status: open

## Found by

A model that tested the web page of 0.13.0.

## How it showed

A host with `host_pps = 30000` got 60,000 pps for 14 s. The report said "Actions: none", though 403,293 packets were dropped.

## Cause

A record takes its actions from the actors' bans, and policing passes through no actor.

## Fix

None was tried.

## Test

There is no script yet. The steps above show it.
