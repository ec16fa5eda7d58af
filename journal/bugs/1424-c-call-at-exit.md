# 1424. A C call from an `atexit` handler used freed memory

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A program read a total in its `atexit` handler, before it closed its replica. It aborted with a double free, and its last counts were lost.

## Cause

What a thread's last call leaves for it was a `thread_local` object, which ends before such handlers run.

## Fix

A call that comes after that gets a new object.

## Test

`CApiDeathTest.CallsWorkInAHandlerAtExit`.

## Cost

A thread that calls the library as it ends leaks that object, which is about 150 bytes and the last call's lists. In a handler, `tallycast_last_error` no longer gives the cause of a call from before the exit.

## Tried

A POSIX thread key would leak nothing, but its destructor would dangle once a program had unloaded the library.
