# Calls in order, long reads, and no spool

## Two calls in one tick

**Problem.** A tick was sorted by key and then cut into updates. One thread published 2,000 keys and then one lower key, and the later call was applied
first every time. The simulator ordered updates and not calls, so it saw nothing.

| option | why not |
| --- | --- |
| An update for each call | A thousand small calls in a tick would be a thousand frames. |
| Keep the entries in the order of the calls | A block needs rising keys. |
| Calls share updates only if together they fit one | Chosen. A call that is larger goes alone, and is whole before the next begins. |

Calls no longer share frames with the counts of adders, which costs a frame in a tick that has both. In return an update names the calls that it carries,
and the matching of acknowledgments no longer guesses from ticks and keys.

## A read of two million keys

**Problem.** It held the replica's lock for 80 ms, which stopped the ticks, and then returned with the age that it had at its start.

Letting go of the lock between parts would lose the promise that a read is of one instant. Copying the totals first would take 32 MB and still several
milliseconds. So a read of over 16,384 keys freezes the first thread's input: that thread still publishes ticks between the parts, and merges nothing.
The age is taken at the end, so a read that takes longer than the bound is stale. The next long read waits until the thread has had one ordinary turn.

## The spool

A full copy-on-write disk raised SIGBUS in the mapped spool at every start, and a frozen file system stopped the ticks. The spool only ever turned some
unknown outcomes into saved ones, so it is deleted. An old file is left alone.
