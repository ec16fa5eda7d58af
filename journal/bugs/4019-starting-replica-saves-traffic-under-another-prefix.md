# 4019. A starting replica saves traffic under another prefix

Status: partly fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Traffic is saved under another prefix. The manual of 0.9.0 excused this by the assumption that begins "A starting replica knows the added prefixes".

## Fix

A starting node now borrows the prefixes that it lacks even if it has a copy of its own. So the two limits apply only while no other replica or aggregator answers.
In that case they remain. Holding the counts until every shard has answered would let one shard delay the others, and keeping every address would take memory without bound.

## Test

`tests/cluster/test_sick_folders_slow.py` starts a replica with an old copy while the witnesses are down.

## Cost

Each start fetches a running node's copy, and waits 0.3 s longer if a host is silent.
