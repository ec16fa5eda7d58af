# 20705. After the actors restart, a late flow record bans a host for traffic that was allowed

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "wrong", and it needs a restart of the actors. CHANGELOG.md says that a flood which the rules of its time spared is never banned by later ones. docs/internals/bans.md says that an actor that starts bans no flood that had ended before.

A router sent flow records with a timeout of 20 s. Two hosts on the `allow` list got ten times their limits for 6 s. The traffic ended, `apply` took them off the list, and the three actors were restarted cleanly, one by one. The records then came, and both hosts were banned. Without the restarts, neither was.

It is the same with `alert_only`, and with five changes of the rules in place of the restarts. Those showed it in three runs, but not in one whose changes came with no pause, where the actors may have seen two as one.

## Cause

This was read in the code. `PastRules::allow` in src/detector/proof/past_rules.cpp guards the time of which it knows no rules by `flood.last_over >= known_from_`. But a flow record's `last_over` is when the record came, as the comment above that function says. Only `proved_from` shows that the traffic may be older.

## Fix

The guard goes by the start of the proof. If all actors start again during a flood that has no ban yet, the ban waits for a proof from later traffic. Under flow records that takes up to two timeouts. See [the design](../proofs-across-rules.md).

## Test

`PastRulesTest.RulesThatAreNotKnownMayHaveSparedTheTrafficOfTheirTime`. It replaces a test which expected a ban from a proof that began before the actor's start. The tester's script passes, with `--applies` too.
