# 4038. Floods are missed after a long outage of the switches

Status: open

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

After a long outage of both switches, in which many replicas restarted, floods were missed later than the 200 ms that P8 allows. Flags still took 0.7 s twelve seconds after it. The machine was two thirds busy on average.
