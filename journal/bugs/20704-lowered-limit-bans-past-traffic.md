# 20704. A lowered limit bans hosts for traffic that had ended under the old one

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "wrong", and it needs no fault. P11 says that a ban needs proof that its victim was over the limit. CHANGELOG.md says that a flood which the rules of its time spared is never banned by later ones.

A router sent flow records with a timeout of 15 s. Two hosts got 100,000 pps for 5 s, under limits of a million. One limit was its prefix's, and the other was for hosts. Three seconds after the traffic had ended, `apply` lowered both to 10,000. The records came 6 s later, and both hosts were banned, though neither had ever passed a limit that was in force. When `allow` or `alert_only` had spared the same traffic, nobody was banned.

An operator meets this after raising a customer's limit for a load test or a large transfer, and putting it back when that is over. The time at risk is the router's timeout, which may be four minutes.

## Cause

This was read in the code. `PastRules::allow` in src/detector/proof/past_rules.cpp asks each earlier set of rules only whether it had a response for the victim (`BanRules::spare`). It does not ask whether the traffic was over that set's limit, or whether the set had a limit at all. So the fix of [9405](9405-ban-for-flood-under-alert-only.md) leaves limits out.

## Fix

A proof that reaches back before a change must now also pass one of the allowances that the earlier rules had for its victim, unless those are the same as today's. That covers limits, windows, kinds and `ban_unit`. Otherwise it is only a reading, which extends a standing ban and starts none. [The design](../proofs-across-rules.md) has the other options.

## Test

`PastRulesTest.ALateRecordMustPassTheLimitsOfItsOwnTime` and `PastRulesTest.APrefixIsNotBannedWholeForTrafficFromBeforeItWasOneVictim`. The tester's script passes.
