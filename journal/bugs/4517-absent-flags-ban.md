# 4517. With no TCP flags in the template, all TCP fits a limit on `none`, and is banned

Status: open

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/absent_flags_ban.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

A group limits TCP with no flags to 500 pps for each host. A host gets 2,000 pps of ACKs.

No ban / a ban. It showed in 2 of 2 runs that could be judged.

## Cause

`ipfix_record.cpp`, `RecordCursor::from_fields` reads an absent field as zero. This was read in the code.
