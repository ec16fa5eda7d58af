# 4514. A Flowspec rule needs all of a flow's flags in one packet, and drops nothing

Status: open

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/flowspec_flags_of_whole_flow.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `flowspec`, a flood of whole TCP connections is reported with SYN, ACK, PSH and FIN.

A rule that fits the packets / only a rule for exactly `FSP.`. It showed in 2 of 2 runs that could be judged.

## Cause

`packets/sampler.cpp`, `write_bare_header` writes the flow's flags as one packet's, and `ladder_of` in `proof/filter_choice.cpp` names them. This was read in the code.
