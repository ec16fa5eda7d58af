# 713. With many routers an unban waits for minutes

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

With 100 neighbours in one ExaBGP, a route stayed for 113 s after its unban, and nothing was reported.

## Cause

Commands waited until every neighbour had been probed. Each round listed all neighbours twice, and any change of a session began the probing anew.

## Fix

Commands go before probes. What is known of unchanged neighbours is kept. The sessions are asked for no more than half of the time, and the question
that ends a round lists nobody. A withdrawal that has waited for 5 s is reported.

## Test

`AWithdrawalGoesBeforeProbesAndIsReportedIfItWaits` in `tests/unit/act/speaker_test.cpp`. In the finder's script the route went after 1 s.

## Cost

With many routers, a lost session is noticed later.
