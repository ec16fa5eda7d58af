# 16202. Under a long window, a spray made the meter throw its sums away

Status: fixed

## Found by

A model that tested detection on 0.13.0, with real processes.

## How it showed

With a window of 10 s and a spray over 3 million prefixes, 10 and 12 of 28 floods were missed, and no alert ended.

## Cause

Every signalled key kept cells for the whole window. At 4 million cells the meter dropped its oldest page, with the floods in it.

## Fix

Once a window of a second or more has an eighth of its cells, records pass a leaky bucket first. A key gets cells only for what overflows that, so no window lacks more than 1/128 of its limit. That is added to the shortfall.
A spray that is heavier than that on millions of keys still fills the cells, and is reported as before.

## Test

`Coverage.ASprayOfMoreKeysThanALongWindowHasCellsHidesNoFlood`. In the first script all 28 floods are flagged, and their alerts end.

## Cost

Up to 32 MiB for each long window that has been crowded. Other windows pay one comparison for each batch of records.
