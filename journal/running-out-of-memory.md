# Running out of memory in the library

## The problem

Under a cap on memory, calls said that nothing had changed when counts were saved ([16302](bugs/16302-failed-publish-is-saved.md), [16310](bugs/16310-declare-short-of-memory.md)), and the library's threads aborted the program ([20100](bugs/20100-start-without-thread-hangs.md)).
A cap finds such places only by luck. So tests/unit/shortage fails the nth allocation, mapping or thread start of a call, for every n, and compares what the call said with the totals. It fails either that one alone or all from there on, and either on the caller's thread or on all of the replica's.
On 0.13.0, 12 of its 16 tests failed or crashed.

## The design

- **A call takes its memory before it hands its counts over.** After that, a failure can only keep the counts out of rates, which is reported.
- **Work that is safe to repeat says that its outcome is unknown.** Those are `declare`, `refresh_variables`, `reload` and `close` in C.
- **A turn that fails stops the replica.** Its machines may be half changed, so they get no more turns, and every open publish is unknown.

## What was rejected

| option | why not |
| --- | --- |
| Keep the old handler, which stopped the publishers and polled them once more. | It took memory itself, and it called a publish refused though the failed turn might have sent it. |
| Let every machine survive a failed allocation. | Each step of the protocol would need an undo, and the simulator tests none. |
| Stop the replica whenever work on the fast thread fails. | A `declare` or a new adder that is too large would then cost all counts that are held back. |

A wrong guess was that the libraries underneath throw cleanly. A `directory_iterator` ends the process, and Abseil's hash tables are left broken. [20101](bugs/20101-hash-tables-break-without-memory.md) is what remains of that.

## What it cost

An adder reserves 100 KiB more address space, so that collecting it takes no memory. The socket's table of addresses and four small tables of the exact lane are no longer flat ones. The time that this costs was not measured.
