# 12003. Kestrel's load on a badly disturbed host missed every flood, most of them unreported

Status: partly fixed

## Found by

One of three [timed runs](../runs/figures-0.12.0.md) of `kestrel`. In that turn of 360 s, the machine's cores waited 609 s for their host.

## How it shows

All 245 floods of 20 s were missed, and for 176 some replica showed no weakness in time. It saved 13 of 40 million entries a second, and totals stayed exact. Release 0.9.2 also missed all in its own worst turn.

## Cause

A [small copy](../when-cores-are-taken.md) shows the same once four fifths of its cores are taken. The busiest replicas' ticks then last for seconds, and one replica that misses a flood makes it a miss. That run itself cannot be traced.
The replicas did not call themselves healthy. The benchmark left out a weakness that a replica was still showing, and some replicas had no core to answer with.

## Fix

The benchmark now records all that a scrape would see. A node's claim of sight now expires with the list that proves it. Such a host still misses floods, and a node that gets no core says nothing ([12201](12201-starved-node-shows-no-weakness.md)).

## Test

None. Run `kestrel` while another program takes whole cores away in real time for tens of milliseconds.
