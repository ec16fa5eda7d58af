# 77. A rule covers only a part of a tracked prefix

Status: fixed

## Found by

An outside check of release 0.4.0, run by a model.

## How it showed

A group or an allow entry on a /25 inside a tracked /24 applied only to the /32 that was tracked in it, so a host under the group's limit
was banned.

## Cause

Rules apply to tracked prefixes, and a packet counts only for its longest one.

## Fix

A limit or a sum that would miss a part of its prefix is refused with the cause, and an allowed part is never banned. An ingress adds the traffic to such a part
with no time, through an adder of its own, so it is in the totals of the prefix around it and in no rate. The note of `check` is gone.

Its samples were left out later, for [bug 1234](1234-allowed-address-named-as-victim.md).

## Test

`Policies.ALimitThatWouldMissPartOfItsPrefixIsRefused`. `Matcher.SparesWhatIsAllowedInsideAPrefixThatIsNot`, and two tests in `test_what_enters_rates.py`.

## Cost

A replica with inputs and an allow list has a second adder, and builds its matcher again when the list changes. `top` leaves that traffic out too.
