# 15001. The originals of moved witnesses' folders pass for current

Status: assumption

## Found by

A review of the exceptions in the promises of release 0.13.0, by a model.

## How it showed

The witnesses were moved by copying and `adopt`. With the originals put back and the replica's folder deleted, a saved total of 110 came back as a fresh 10.

## Cause

Copying a folder does not write to it. See [4020](4020-several-old-folders-turn-saved-totals-back.md).

## Why no node can do better

In one history the witnesses stop at time T, their folders are copied as a backup, the replica loses its folder, and all start again. They must save by themselves (P5, P10). In the other, the copies are adopted and save more, and then the originals are started with the same empty replica. They must not.
Every file, inode and birth time that a running node can read is the same in both. `adopt` cannot mark the originals, since they may be on a disk or host that is gone, and it does not know where they are.

A mark anywhere else only moves the condition. A replica that keeps its folder already has one, and stops the originals. So the assumption needs two witnesses' originals, and no replica that is heard with a later mark. Nothing was changed.
