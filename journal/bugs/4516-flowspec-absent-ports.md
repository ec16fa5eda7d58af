# 4516. With no source port in the template, the Flowspec rule is for source port 0

Status: open

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/flowspec_absent_ports.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

With `flowspec`, a UDP flood is reported with only its destination port.

A rule for the destination port / only a rule for source port 0. It showed in 2 of 2 runs that could be judged.

## Cause

`ipfix_record.cpp`, `RecordCursor::from_fields` reads an absent field as zero. `write_bare_header` leaves ports out only if both are zero. This was read in the code.
