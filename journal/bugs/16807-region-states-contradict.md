# 16807. A sound region was called cut off, and one with no way out was called ready

Status: fixed

## Found by

A model that tested the page on 0.13.0.

## How it showed

With one of three regions frozen, another was cut off from every other region, though the third was listed as reaching it. With every switch frozen, the third stayed ready.

## Cause

A region's state went by the cores that its own nodes hear. A region with no core is never among those. And such a region was excused for hearing nothing whenever the others had faults of their own.
The tester left no script, so it is an inference that the third region had no core. Both symptoms follow from it.

## Fix

A region is not alone while one with no core lives by it. One with no core is cut off when it hears none.

## Test

`RegionsInStatus.ARegionThatAnotherReachesIsNotCalledCutOff` and `ARegionThatHearsNoCoreIsNotCalledReady` failed before, with those symptoms. It was not run again in a browser.
