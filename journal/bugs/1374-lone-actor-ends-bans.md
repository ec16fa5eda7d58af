# 1374. An actor that ran alone with old rules ended a flood's ban for good

Status: fixed

## Found by

The outside check of the later fixes, run by a model.

## How it showed

All actors were killed during a long linger. One started 3 s before the others, with rules that still allowed the victim. The ban did not return with the right rules.

## Cause

It came with the fix of [1251](1251-allow-removed-after-restart.md), and was never released. An actor ended forbidden wishes whenever it heard no dissent, which holds when it hears nobody.

## Fix

It must hear most of the actors too.

## Test

`Unbans.AnActorThatRunsAloneWithOldRulesEndsNoFloodsBanForGood` fails without the fix. The finder's script passes.

## Cost

By the code, 1251 is back while most actors are away, as when one of two is dead. If most actors have the old rules, the ban still ends.
