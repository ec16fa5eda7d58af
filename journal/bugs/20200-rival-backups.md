# 20200. Backups that run at once replace each other's file

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

Three `backup` commands with one name all exited with 0.

## Cause

Each looked for the file at its start, and renamed its own over it at the end.

## Fix

The last step refuses a name that is taken.

## Test

`test_only_one_of_several_backups_gets_a_name`.
