# 4029. Replicas grow without bound in an overload

Status: open

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

In an overload of two minutes, replicas grew to between 2 and 5 GiB, until 125 GiB were gone and the kernel killed five. It is not known whether the memory is the library's or the benchmark's.
