# 4817. A group's Prometheus counters lose what an added prefix gets before the next scrape

Status: open

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/group_metric_skips_added_prefix.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Scrape an actor. Add a prefix inside a group, wait 2 s, publish 1,000 packets to it, and scrape again.

Expected 1,000 in `tallycast_group_packets_total`, as in the prefix's total. Got 0. With one more scrape before the publish, it is 1,000.

## Cause

Read in the code. `GroupTraffic::count` (src/detector/node/group_traffic.cpp) learns of new members only at a scrape, and takes their totals of that moment as its base.
