# 9351. An interface's long alternative name is refused, and a short one passes for another interface

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

A name of over 15 characters was refused as if there were no such device. By the code, two replicas could also claim one interface under two names.

## Cause

`if_nametoindex` takes only short names, and a claim bore the name as it was written.

## Fix

Long names are asked for over netlink, and a claim bears the interface's first name.

## Test

`Interface.GoesByALongAlternativeNameAndIsStillOneInterface`.

## Cost

None that was measured.
