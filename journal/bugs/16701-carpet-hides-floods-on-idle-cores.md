# 16701. With idle cores, a carpet still hides floods and halves saving

Status: open

## Found by

A model that ran 0.13.0 on 45 machines of 8 cores, with 400 replicas.

## How it showed

Three runs of `kestrel-carpet` missed 26, 1,609 and 5,441 of 6,297 floods, and saved 21, 14 and 12 of 40 million entries a second. Most hosts were under half busy, though a few lost cores to other machines.

## Cause

By the counts, a carpet doubles the signals and multiplies the rates by six or more. That takes the busiest meter and the switches to the 130,000 datagrams a second that those hosts carried. It was not traced further.

## Fix

None yet.

## Test

`scenarios/thin-core.toml` shows it on one machine, and `tests/open/cases/overload/cases.tsv` runs that.
