# 11101. A region that had kept its own time raised false flags as a cut healed

Status: fixed

## Found by

A model that [checked the regional flags](../runs/outside-check-regional-flags.md), by reading and then in the simulator.

## How it showed

One of three regions had no synchronised host, and was cut off for 20 s. As the cut healed, a crowd of 0.9 times the limit moved between it and another region. In 5 of 10 seeds that was flagged, at 1.21 to 1.36 times the limit.

## Cause

During the cut a switch kept the region's time, so its clocks were sure, and drifted from the hosts' together. A signal names its keeper, and a meter allows for another one. Sums named none, so they counted whole in the wrong bins.

## Fix

A frame of sums names its keeper. A meter takes the sums to be misdated by 100 ms until both ends have had the same one for 950 ms. The wait covers the cells and sums that the old keeper dated.
The size of the step could not decide it, since a far node that takes a new keeper's time may not step at all.

## Test

`ARegionThatKeptItsOwnTimeDuringACutRaisesNoFalseFlagAsThatHeals`, and the mutant `sums_have_one_keeper`.

## Cost

Three bytes in a frame. For about a second after a change of keeper, far traffic counts only where one ingress has over the limit, and the status does not say so. Where each region has a synchronised switch, the keeper never changes.
