# 1292. An interface that was down for under 500 ms lost a flood in silence

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A flood of 200 ms fell in an outage of 300 ms. In 7 of 8 tries, no status, lapse, metric or log said so.

## Cause

The interface's flags were read only at the moment of a report, which is every 500 ms while nobody asks.

## Fix

`LinkWatch` hears from the kernel of each change to the interface, and compares its count of lost carriers. An outage is then shown as `input_down` for 3 s, which the monitor records as a lapse.
So is a capture that had to be opened again, since an interface can also be deleted and made again between two reports.

## Test

`Interface.SaysThatItWasDownOrHadNoCarrierBetweenTwoLooks`, which failed without the fix. The script that first showed it passes. Opening a capture again has no test of its own.

## Cost

A netlink socket for each interface, and one more list of the interfaces twice a second. A replica is `blind` for about 3 s after its interface is back.
