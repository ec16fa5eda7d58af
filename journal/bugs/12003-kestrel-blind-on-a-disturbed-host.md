# 12003. Kestrel's load on a badly disturbed host missed every flood, most of them unreported

Status: open

## Found by

One of three [timed runs](../runs/figures-0.12.0.md) of `kestrel`. In that turn of 360 s, the machine's cores waited 609 s for their host.

## How it shows

All 245 floods of 20 s were missed, and for 176 some replica showed no weakness in time. It saved 13 of 40 million entries a second, and totals stayed exact. Release 0.9.2 also missed all in its own worst turn.

## Cause

It was not traced, since only the run's summary was kept. The silence may be [12201](12201-starved-node-shows-no-weakness.md).

## Test

None. Try `kestrel` while another program takes whole cores away in real time for tens of milliseconds.
