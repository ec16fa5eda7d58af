# 20707. A program that unloads the library after closing on a hung disk dies when the disk returns

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "crash", and it needs one fault. tallycast.h says that `tallycast_close` frees the replica, and docs/library.md offers `libtallycast.so.0` to languages that load a library. Neither says that it must stay loaded.

A C program loaded the library with `dlopen`, opened a replica that had a `data_dir`, and added a count. The replica's disk then hung. `tallycast_close` gave `TALLYCAST_OK` after 2 s, and `dlclose` succeeded. The program went on until the disk answered again, and then died of SIGSEGV. With a sound disk it lived.

## Cause

This was read in the code. `FileKeeper::close` in src/runtime/disk/file_keeper.cpp detaches a thread whose write does not end. The shared library is not marked as one that stays, so `dlclose` unmaps the code that this thread returns to.

## Fix

The shared library is linked with `-z nodelete`, so `dlclose` leaves its code in place.

## Test

`test_the_shared_library_stays_loaded_for_threads_that_outlive_a_close` in tests/cluster/test_thin_clients.py.
