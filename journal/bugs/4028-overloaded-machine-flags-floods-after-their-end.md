# 4028. An overloaded machine flags floods after their end

Status: open

## Found by

A run of `tallycast bench` on 32 slow cores, by a model, with a workload that overloaded them.

## How it showed

In five runs, real floods were flagged over a second after they had ended, and up to 1.9 s in those that were read. One run had 371 such flags. All nodes had one host's clock.
