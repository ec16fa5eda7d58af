# 4035. The simulator lacks owners, revisions and commands

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

The seeded simulator covers saving and the fast lane. It has no owners of exporters, revisions, tokens or operator's commands, and the cluster tests give all hosts one folder on loopback. Most new bugs lie in just those gaps.
