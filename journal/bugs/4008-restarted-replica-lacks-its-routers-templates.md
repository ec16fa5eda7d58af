# 4008. A restarted replica lacks its routers' templates

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A restarted replica is blind to a router until it repeats its templates. A `sampling` that is too high bans.

## Why it stays

Neither half has a fix that never answers wrongly. This was reasoned, and no store of templates was built.

- A router may change a template or its rate while the replica is down. Its numbers go on either way, and its later records look the same as if it had not. Stored definitions would then put wrong counts into the totals for good, and flag harmless traffic.
  A restart may cost time but no right answer, so the records wait, enter the totals exactly, and are reported as `ipfix_no_template` meanwhile.
- A router that samples 1 in 10 and never says so sends the same records as one that samples 1 in 1,000 under a hundred times the traffic. Only `sampling` tells them apart.

## Test

`KnownIssuesOfFlows.AFloodCountsBeforeItsRouterRepeatsItsTemplates` and `ASamplingThatIsSetTooHighProvesNoMoreThanPassed` in tests/unit/ingest/ipfix_known_issues_test.cpp are expected to fail.

## Since routers are declared

A replica stores its routers' templates, and uses them after a restart for as long as the standard forbids reusing their ids. [The design](../declared-measuring.md) says why the argument above was wrong. Under a range of rates, a record counts at the least until its options come. Only a router that a replica has never heard makes it wait.
The lower of the stated and the declared rate counts. A rate that is declared too high for a router that states none falls under the assumption that a router does what its declaration says.

The tests are `RecalledTemplates`, `test_a_restarted_replica_knows_the_templates_and_counts_no_departure` and `DeclaredFlows.ARateThatIsDeclaredTooHighCountsAtTheStatedOne`.

## Checked by another model

The argument under "Why it stays" was right: see [9601](9601-stored-templates-misread-a-restarted-router.md). Stored templates now need `fixed_templates`. Without it, a restarted replica still raises no alert until the templates come. It reports that, and its totals are exact.
tests/open/cases/routers/restart_waits_for_templates.py shows it.
