# 21107. A dead line card is not reported if its router sends copies from a second address

Status: open

## Found by

A model as tester of the fix of [16413](16413-dead-probe-unreported.md), on 7612ecf4. Its kind is "promise", it breaks P9, and it needs one fault. It is new: release 0.13.0 passes the same script.

## How it showed

A router had two cards with a domain each, and sent every datagram from both of its addresses. One card stopped. Within 18 s, `status` was without `ipfix_silent` in 3 of 3 runs, though the card was still dead.
In eleven shorter runs, five had no report and `full` detection, and six had the report at some time. With one address, the report stayed.

## Cause

It was read in the code. `FlowSenders::note` sets `began` at every copy, so the living card's second address always looks like a sender that has just begun. `sweep` takes it for the dead card's successor, though its domain differs.
That does not explain why the report sometimes stands for some seconds first.

## Fix

None. A sender of copies could take the place only of the sender whose records it has copied.

## Test

`tests/open/cases/moves/copies_hide_dead_card.py` is expected to fail.
