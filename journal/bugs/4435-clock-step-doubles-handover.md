# 4435. A step of the router's clock makes a handover count seconds twice

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/clock_step_doubles_handover.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

An IPFIX router numbers its datagrams for each collector. Its clock is set back by 10 s as it gains a second collector, and 4 s later it stops sending to the first.

The manual says that samples in doubt are left out. The 4 s count twice. It showed in 2 of 2 runs. In the last, 183 of 727 packets counted twice.

## Cause

The owner lists the stepped clock only once it has settled. Until then `is_all_unheard` (node/ownership.cpp) takes the router for one that has restarted, and sets `unheard_from_ms` to zero. Read in the code.

## Fix

A trail has every datagram that was counted, with whichever clock, so the new owner sees that both got those seconds.

## Test

`Turn.DoublesNothingAfterAStepOfTheClock` shows it. It failed when unlisted datagrams all counted. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
