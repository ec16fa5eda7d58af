# 4503. Sampled flows are taken for sampled packets, so one harmless flow is banned

Status: open

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/flow_sampling.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Options say that 1 flow in 100 is kept (elements 390, 309 and 310). One flow of 1,000 pps is kept.

No ban / a ban. The estimate is fair for totals, but one flow is one sample and proves nothing. It showed in 2 of 2 runs that could be judged.

## Cause

`ipfix.cpp`, `kElements` lacks element 390, so `RecordCursor::rate` treats each packet as a separate draw. This was read in the code.
