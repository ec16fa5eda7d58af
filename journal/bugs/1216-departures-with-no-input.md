# 1216. Departures that give no input port count twice

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

A router that sampled both ways was counted 1.9 to 2 times, and a host at 0.7 of its limit was banned, in 2 of 2 runs. The samples were synthetic.

## Cause

`was_sampled_on_arrival` passes over a sample whose input is 0, though its source shows that it is a departure.

## Fix

One rule now bounds the evidence for a ban, whatever the ports say. No source sees a packet twice, and at most two sources of a router see it. So a prefix had at least the traffic
that any one side saw, and half of what all saw, and `Balance` takes just that much. A side is the arrivals, the departures, or one source whose direction is not shown.

Totals and rates use a second balance, with the likeliest direction of each sample. While a router has samples with no input, that balance ignores the port of arrival.
A sample that it leaves out on a guess is reported as `sflow_both_ways`, and counts that are well over their proof are reported too.

The balance is the same for both directions, so departures that are batched ahead of their arrivals no longer count twice either.

## Test

`SflowPorts.DeparturesThatGiveNoInputCountOnce`, which failed without the fix. `Sampling.*` in `both_ways_test.cpp` draws 300 routers with bundles, subinterfaces and ports that are not sampled.
None proves more than its traffic, or is miscounted in silence. The script that first showed it passes.

## Cost

A router that shows anything but arrivals costs about six more lookups for each sample, and its records can take over 100 MB, where they took about 30. Neither was measured.
When a router first shows a new kind of sample, only its arrivals are evidence for up to 1.25 s. A replica gives no sure rate while it leaves samples out on a guess.
