# 1083. A relative script path leaves the actors at odds

Status: fixed

## Found by

An outside check of the fixes to orders, run by a model.

## How it showed

The hosts kept the same rules in different folders. After a restart of the leader the ban script ran twice, and `status` named an unban that nobody
had ordered.

## Cause

The fix of [703](703-new-script-strands-bans.md) named an output by its resolved path.

## Fix

It is named by the text in the rules file.

## Test

`AScriptIsTheSameOnHostsThatKeepTheRulesInDifferentFolders` in `tests/unit/act/deeds_test.cpp`.

## Cost

None.
