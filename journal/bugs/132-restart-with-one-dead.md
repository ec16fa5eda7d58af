# 132. With one witness dead, restarting another stops all saving

Status: no fix possible

## Found by

A reading of the project's records.

## How it showed

A starting witness waits for both others, so two intact disks save nothing until the third host runs again.

## Cause

Suppose that witness 2 is dead and witness 0 starts. An update may have been saved by 0 and 2 alone, and 0 may now have an old copy of its disk, which is one fault and is promised to be safe. The running witnesses then hold exactly the bytes that they would hold had that update never been made. If they went on, a fresh answer would lack a saved update.

## Fix

None. No mark of a clean stop helps, since an old copy can have one too. Asking the replicas does not help either, since after a power cut none remembers. Starting the third with an empty folder, on any host, is the operator's word that its disk will not come back, and `status` says so.

## Test

`AWitnessRecoversOnlyWithAllThatBothOthersHave`, whose mutant goes on with one and breaks P5.

## Cost

Time, until the third witness runs.
