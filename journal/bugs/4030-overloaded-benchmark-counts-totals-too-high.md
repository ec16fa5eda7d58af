# 4030. An overloaded benchmark counts totals that are too high

Status: open

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

That run ended with `wrong_totals` of 26,880, which counts totals that are too high. The benchmark may lack the killed replicas' last counts, but that is a guess. Treat it as a wrong answer until it is explained.
