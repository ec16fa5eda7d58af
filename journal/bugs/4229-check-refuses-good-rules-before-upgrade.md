# 4229. Before an upgrade, `check` refuses good rules, and advises taking a customer's prefix out

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/check_refuses_good_rules_before_upgrade.py`.
Its kind is "promise", and it needs plain use.

## How it showed

In a running cluster of 0.8.0 on several hosts, add a prefix and apply a group that names it. Run the new `check` on the operator's machine. The script takes that release from `TALLYCAST_0_8`. Without it, it stops a cluster of this release, to the same effect.

The files should pass, since every node starts with them. `check` exits with 1: "holds no tracked prefix. Track it, or take it out of the rule". It showed in 3 of 3 runs.

## Cause

`known_prefixes` in src/detector/node/prefix_api.cpp cannot reach nodes that have no TLS, and silently falls back to the first list. `check` treats that as the whole truth.

## Fix

If the cluster may have run, and no node or folder says which prefixes it has, `check` does not refuse a rule for a prefix that it does not know. It says that those rules are not checked.

## Test

`test_check_refuses_no_rule_for_a_prefix_that_a_stopped_cluster_may_have_added` in tests/cluster/test_hosted_rebuilds.py.

## Cost

A mistyped prefix then passes. The nodes start with such a rule, and report it.
