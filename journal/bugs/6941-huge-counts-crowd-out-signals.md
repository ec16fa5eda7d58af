# 6941. Huge counts of another variable crowd out the signals of a flood

Status: fixed

## Found by

The simulator, in seed 920001704 of 96cc3520.

## How it showed

A flood of 1.15 times the limit was not flagged within 50 ms, which breaks P8. The status said that signals were being lost, as P9 asks. No total was wrong.

## Cause

A record holds about 2^28 packets, so a larger count is split into up to 1,024 records. A variable with no limit is weighed against a petabit a second, so counts above that are heavy, and may fill all 128 frames of a tick.
The simulator gives its second variable counts of up to 2^60 packets. The seed's sockets hold 256 datagrams, so the switches dropped whole ticks of one replica, with the frames of the watched variable.

The script has 32 such keys at each replica. At 2^27 packets a tick, a replica sends two frames a tick to a switch, at 2^34 it sends 15, and at 2^40 it sends 128. Nothing was dropped up to 2^34, with four or eight replicas.
No traffic has such counts, but a program that counts something else could.

## Fix

A variable with no limit gets no more than its two ordered frames. Its rates then lack whatever such counts do not fit, which the cut states.

## Test

`Crowding.HugeCountsOfAnotherVariableHideNoFlood` in `tests/sim/crowding_test.cpp`. Before the fix, all 64 flags were late or missing beside counts of 2^50.
