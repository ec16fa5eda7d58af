# 1057. After `accept-loss`, the replicas that started during the wait stay unready

Status: fixed

## Found by

Two outside checks on 0.5.0, run by models. Bug 1013 is the same.

## How it showed

The operator restarted the replicas that had run since before the loss, as told. Those that had started later never became ready.

## Cause

A node kept the first identity that it was told. The one witness that had run throughout told it the old one.

## Fix

A node takes an identity only when two witnesses name the same. Only witnesses that have recovered tell it, so during the wait a starting node learns none, and takes in nothing. It needed two to become ready in any case.

## Test

`AReplicaThatStartsWhileALossWaitsToBeAcceptedBecomesReady` in `tests/unit/library/lost_folders_test.cpp`, and `ANodeLearnsItsClusterOnlyFromTwoWitnessesThatAnswerThisRunAlike` in `tests/unit/wire/signer_test.cpp`. The finder's script passes.

## Cost

The first answer to a starting node is dropped, so with one witness down it needs one more round of requests.
