# Changing prefixes without changing what a key means

**Problem.** Totals are sums by key, and cannot be taken apart again. If two nodes ever give one key two meanings, traffic is
credited to the wrong prefix for good. Yet the list must change on a running cluster whose nodes reload in any order, and the
cluster has no agreement protocol to decide who gets a key. These options were reasoned about, not timed.

| option | verdict |
| --- | --- |
| Renumber from the new sorted list | Every key after the change shifts. |
| Put the changes in the schema | Nodes refuse each other until the last has reloaded, so each change is an outage. |
| Derive the key from a hash of the prefix | Independent of order, but two prefixes collide after about 75 additions to 4,096 keys. |
| Spare keys handed out by an append-only file with a hash chain | Right in any order of reloads. Kept, but not enough. |
| Compare the chains' heads in `status` | Finds a divergence only after counts have been mixed. |
| Claims in a replicated variable | Chosen, on top of the file. |

**The chain is not enough.** It catches an edited or truncated file. It does not catch an operator who runs `prefixes add` on two
machines: both files are valid, and both give out the first spare key.

**Claims need only sums.** A node adds (hash of the prefix, 1) to the key's entry in `key-claims`. All claims agree exactly when the
first counter is the hash times the second. The node waits until its claim is saved, and then for totals whose proven age shows that
they hold everything saved before that moment. Of two rivals, the one saved later must see the other, so at most one goes ahead. This
uses the proven age and not the 20 ms bound, so far sites can claim too.

Two additions keep a mistake from blocking a key for everyone. A node looks before it claims, so one that is plainly wrong writes
nothing. And the loser of a true race takes its claim back by adding its negative, since counters wrap.

**A fault that unit tests missed.** Writers first locked the change file's folder, since the file itself is replaced. `tallycast up` locks
the same folder for as long as it runs, so the first `prefixes add` on a real cluster hung for ever. Writers now use a lock file of their
own, and give up with a message after 10 s.

**What is left.** If a node dies or is cut off between losing a race and taking its claim back, that key stays contested. No count is
wrong, but replicas that restart then refuse the change file, and there is no command to clear it. It takes two different changes
loaded within the same few tens of milliseconds, and a fault just then. Also, keys are never reused, so the spare ones can run out.
