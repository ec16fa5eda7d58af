# 16802. An exempt flood shows as ended

Status: open

## Found by

A model that tested the web page of 0.13.0.

## How it showed

A policed host was unbanned while its flood went on. Its row said "ended" and "49.3%", and not that it was exempt, over its limit and passing whole.

## Cause

`DropBook::report` shows a subject that has no share as it was at its worst.

## Fix

None was tried.

## Test

There is no script yet. The steps above show it.
