# 164. A spray delays flags on a link with a long queue and no classes

Status: open

## Found by

The simulator, once its links with no classes could queue for 40 ms.

## How it showed

A spray of ten times the capacity had lasted 70 ms, and a flood of 1.15 times the limit was not flagged within 50 ms. P8 is promised under a spray.

## Cause

A link that ignores the fast lane's mark has one queue for signals and updates. A publisher's window shrinks only once a queue has formed, so the first signals of a spray wait in it.

## Tried

No fix was tried. Pacing updates below the link's rate needs that rate to be known before any queue has shown it. The seeds demand that `status` reports every such miss.

## Test

`KnownIssues.ASprayThatFillsALongQueueWithNoClassesDelaysNoFlag` in `tests/sim/known_findings_test.cpp` is expected to fail.
