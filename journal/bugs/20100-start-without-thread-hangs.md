# 20100. A replica whose thread could not start hung, and one whose thread lacked memory aborted its program

Status: fixed

## Found by

The tester of [16302](16302-failed-publish-is-saved.md), a model, read the hang in the code and saw one abort. A test that fails each allocation in turn showed the others.

## How it showed

If the fast thread could not be started, `exclusively` and a meter's destructor waited for ever for its first turn to end. A failed allocation on the fast thread, on a follower, or on the threads for outcomes, for the list of variables or for files ended the whole program.

## Cause

The mark of a turn was set before the thread was started. Only the first thread caught a lack of memory, and its handler took memory too. The thread for files listed a folder with a `directory_iterator`, which in GCC 12's library ends the process if an allocation fails.

## Fix

The mark is taken back. The fast thread gives up and stops the node, as the first does, and the others try again later or take no memory. [Running out of memory](../running-out-of-memory.md) has the design.

## Test

tests/unit/shortage/shortage_test.cpp.
