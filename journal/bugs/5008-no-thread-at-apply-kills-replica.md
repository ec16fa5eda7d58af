# 5008. `apply` aborts a replica that has no thread to spare

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/no_thread_at_apply_kills_replica.py`, also with `input`.
Its kind is "hang (crash)", and it needs one fault.

## How it showed

Other processes of the replica's user use up its limit on tasks. The replica runs on. Apply a change that makes it an actor, or gives it its first listener.

It runs on and reports what it could not do, as it does when the actor's own threads cannot start. It died of SIGABRT with an uncaught `std::system_error`, in 2 of 2 runs for each change. `apply` said that it "catches up by itself".

## Cause

Read in the code. `Reloader::bring_in_line` (node/reloader.cpp) and `PrefixMap::run` catch only `Error`. `AttackTracker`, `AttackHistory`, `PacketStore`, `Inputs::use` and `ExporterOwners::start_if_needed` start threads with no guard.

## Fix

A thread that cannot start now fails the change as any other error does. The replica reports it, and takes the rest at the next reload. The thread for the exporters' owners is tried again by itself.

## Test

`tests/cluster/test_no_threads_slow.py`.

## Cost

None.
