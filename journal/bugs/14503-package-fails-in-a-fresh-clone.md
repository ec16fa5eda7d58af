# 14503. `./dev package` fails in a fresh clone

Status: fixed

## Found by

A model that ran it in a fresh clone of d2790995.

## How it showed

After the whole build, CPack stopped because it could not find `libtallycast.so.0`. The command was the same in 0.10.0.

## Cause

It built only the program, and the library's package also needs the shared library. After `./dev build` or `./dev test` that was already there.

## Fix

It builds the shared library too.

## Test

None. With the fix, the same clone gave both packages.
