# 9601. Stored templates misread a router that restarted while its replica was down

Status: fixed

## Found by

A model that checked the argument for storing templates. No release had the bug.

## How it showed

While its replica is down, an IPFIX router restarts with another template under the same id, and its numbers pass the old ones. The replica read a port's index as the sampling rate, and banned a host that got a twentieth of the limit.

## Cause

The stored template was used for three of its repeats. RFC 7011 asks for that delay only within one life of an exporter, and nothing in these datagrams shows a new life.

## Fix

Templates are stored and recalled only for a router that is declared with `fixed_templates`. The records of others wait, as in 0.9.2, so [4008](4008-restarted-replica-lacks-its-routers-templates.md) is open again.

## Test

`test_a_router_that_restarts_with_another_template_while_its_replica_is_down_is_not_misread` failed before the fix. `RecalledTemplates.AreNotUsedUnlessTheyAreDeclaredFixed` is its unit test.
