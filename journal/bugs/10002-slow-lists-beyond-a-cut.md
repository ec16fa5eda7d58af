# 10002. Lists are slow on the small side of a cut

Status: open

## Found by

The model that made the commands work [with regions](../operating-regions.md), by hand.

## How it shows

With 340 ms between regions, `bans` and `attacks` took 17 to 21 s on the side with one witness. Their answers were right. One of the waits was shortened afterwards, and they were not timed again.

## Cause

They wait in turn for witnesses and actors that cannot answer.

## Test

None.
