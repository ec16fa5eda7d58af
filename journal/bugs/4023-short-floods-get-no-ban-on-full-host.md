# 4023. Short floods get no ban on a full host

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Up to a fifth of many short floods get no ban on a full host.

## Test

No test shows it. It takes a full host, and its cause has not been traced.

## Later

In 0.11.0 [many alerts cost less](../carpets.md), and an actor's threads are woken once for many. Whether that ends this was not tried.
