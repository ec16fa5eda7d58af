# 1193. `status` says that updates are still saved while none is

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

With one witness down and another starting, publishes got 503, and the first problem said that updates were still saved. A later line said the truth.

## Cause

`consequence` in `health.cpp` counted the witnesses that do not answer, and not those that are not ready. It did not look at the switches either.

## Fix

It counts the nodes that are starting or have failed too. It says that updates are saved only if two witnesses, a switch and, where there are leaves, a leaf are known to be ready.

## Test

`UpdatesAreSaidToBeSavedOnlyIfTwoWitnessesAndASwitchAreReady` in `tests/unit/service/answers_test.cpp`.

## Cost

None.
