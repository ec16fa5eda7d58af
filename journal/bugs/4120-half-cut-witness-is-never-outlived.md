# 4120. Beside a witness that cannot recover over a cut link, one clean restart stops all saving

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/half_cut_witness_is_never_outlived.py`.
Its kind is "hang", and it needs one cut link, and two restarts 15 s apart.

## How it showed

Cut witness 1 from witness 2, and restart witness 2. After 15 s, restart witness 0 with its own folder.

Witnesses 0 and 1 save, as they do if witness 2 stays dead. Nothing is saved in 20 s. Witness 0 reported no problem beforehand. It showed in 2 of 2 runs.

## Cause

As in 4108. Witness 2 never leaves the phase Learning, in which `WitnessMachine::poll` logs no lives. It still answers witness 0, so `Seal::misses_third` stays false there.

## Fix

An answer from a witness that is still learning, or whose merge has lost a witness, no longer keeps it from being missed. See [sick-witnesses.md](../sick-witnesses.md).

## Test

`SealRules.OneThatStartsBehindACutLinkIsOutlived`, `OneWhoseRecoveryLosesALinkIsOutlived` and the mutant `any_answer_is_fit`. `ASlowRecoveryIsNotFenced` guards the other side.

## Cost

None is known.
