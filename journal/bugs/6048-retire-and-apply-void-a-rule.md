# 6048. `apply` and `prefixes retire` both succeed, and a customer's limit is void

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** wrong. **Needs:** plain use.
- **Promise:** Neither command makes a change after which the rules do not fit the prefixes.
- **Steps:** In a table of 500,000 prefixes, track a /24 inside a /16. One operator applies a group with a high limit for the /24, while another retires it.
- **Expected / got:** One command should be refused, as in 100 attempts in turn. Both exit with 0. `status` then says that the customer's traffic counts for the /16, with that prefix's limit. It showed in 3 of 3 runs, within 2 to 20 attempts. The control passes.

## Cause

`make_plan` in src/detector/node/apply/apply_api.cpp and `PrefixMap::change` each check the other's cell, and then write their own with no condition on it. Bug 4303 has the same root. This was read in the code.

## Test

`tests/open/cases/operator/retire_and_apply_void_a_rule.py`

## Fix

After it has saved the rules, `apply` [gives every shard's prefixes a new version](../versioned-prefix-changes.md#rules-and-tables). A retirement that was checked against the old rules must then be checked again. If it came first, `apply` finds that the rules do not fit, and exits with 1 or 3.

With only that, the first script once broke off at a refused `apply`. Its output was not kept, but an earlier one had probably exited with 3 and left no note of its saved revision.
Such a command now writes that note. A change of rules also fences the first shard before it saves, so that one of the two is nearly always refused whole.

## Test

`test_a_retirement_that_began_under_earlier_rules_must_begin_again` in `tests/cluster/test_rival_changes_slow.py`. A first test raced the two commands 25 times, and passed without the fix too.

## Cost

See [the design](../versioned-prefix-changes.md#cost).
