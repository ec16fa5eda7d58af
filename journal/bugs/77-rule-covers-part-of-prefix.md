# 77. A rule covers only a part of a tracked prefix

Status: partly fixed

## Found by

An outside check of release 0.4.0, run by a model.

## How it showed

A group or an allow entry on a /25 inside a tracked /24 applied only to the /32 that was tracked in it, so a host under the group's limit
was banned.

## Cause

Rules apply to tracked prefixes, and a packet counts only for its longest one.

## Fix

A limit or a sum that would miss a part of its prefix is refused with the cause, and an allowed part is never banned. Traffic to that part
still counts toward the alerts of the prefix around it, since nothing counts it apart. `check` says so, and to track the part. Refusing the
entry would forbid allowing one address of a /24.

## Test

`Policies.ALimitThatWouldMissPartOfItsPrefixIsRefused`. `test_known_gaps_slow.py` shows what remains.

## Cost

None.
