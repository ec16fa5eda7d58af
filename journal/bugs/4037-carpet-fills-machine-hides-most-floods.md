# 4037. A carpet that fills the machine hides most floods

Status: open

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

Under a carpet that filled the machine, 99% of the floods were missed. That run and five others had not come to rest when the benchmark's wait ran out.
