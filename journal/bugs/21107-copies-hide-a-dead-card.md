# 21107. A dead line card is not reported if its router sends copies from a second address

Status: fixed

## Found by

A model as tester of the fix of [16413](16413-dead-probe-unreported.md), on 7612ecf4. Its kind is "promise", it breaks P9, and it needs one fault. It is new: release 0.13.0 passes the same script.

## How it showed

A router had two cards with a domain each, and sent every datagram from both of its addresses. One card stopped. Within 18 s, `status` was without `ipfix_silent` in 3 of 3 runs, though the card was still dead.
In eleven shorter runs, five had no report and `full` detection, and six had the report at some time. With one address, the report stayed.

## Cause

It was read in the code. `FlowSenders::note` sets `began` at every copy, so the living card's second address always looks like a sender that has just begun. `sweep` takes it for the dead card's successor, though its domain differs.

## Fix

Senders that bring the same records now share a *kin*, which the memory of copies passes from the first to the second. A sender that stops is excused by a living one of its kin, if either brought a copy until then. A copy no longer makes its sender look new.
Nor does it reset the count that shows a sender to be busy. With two ways that take turns to be first, that had kept both from ever being missed.

## Test

`SeveralSenders.CopiesOfOneCardDoNotHideAnotherWhicheverWayIsFirst`. The first script passes.
