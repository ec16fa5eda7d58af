# 6483. After a restore onto new witnesses' hosts, saving stays stopped unless every host gets the file

Status: fixed

## Found by

It was a lead of the outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Give the files only to the new hosts, and restore. The other nodes never found the witnesses.

## Cause

The new addresses lay only in the register of those witnesses.

## Fix

The command gives them to every running node, and the witnesses to the rest. [The design](../replaced/relocations.md) has the reasons.

## Test

`test_new_witnesses_start_from_older_files_and_the_others_need_none` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1.

## Cost

None.
