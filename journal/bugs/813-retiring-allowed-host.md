# 813. Retiring an allowed host makes its traffic raise alerts

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

After `prefixes retire` on an allowed /32, its traffic flagged the /24 around it.

## Cause

The command recorded a change without looking at the rules, and a retired key still passed for a member.

## Fix

`prefixes add` and `retire` compile the rules against the new table under the file's lock, before they write. `retire` also refuses where a
rule's traffic would go to a wider prefix outside that rule. A sum that would miss a part of one of its prefixes is refused, as other limits
are.

## Test

`test_checked_changes.py` and `Policies.APrefixIsNotRetiredFromUnderItsRule`.

## Cost

A rules file with such a sum must be mended before the upgrade. `check` names it.
