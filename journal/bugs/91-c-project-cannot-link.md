# 91. A CMake project in C alone cannot link

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

Such a project failed to link the library. The first build of the tests also gave warnings about `GroupRule`.

## Cause

A project in C links with the C compiler, which leaves out the C++ runtime.

## Fix

The package's CMake file enables C++ if the project has not. See [shared-library](../shared-library.md).

## Test

`tests/install/install_test.sh` builds `tests/install/c_alone`, and `.ci/run` fails on any warning of the compiler.

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

None was recorded.
