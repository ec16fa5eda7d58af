# One action from 400 detectors

This was the design of releases 0.2.0 and 0.3.0. [leases.md](../leases.md) says what replaced it, and why.

## The problem

Every replica flags the same flood. An operator wants one blackhole, wants it even if the replica that would have sent it
is dead, and above all wants it withdrawn. A forgotten route keeps a customer offline. The system has no leader and no
agreement to lean on.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| One fixed replica acts | Nothing happens while it is dead. |
| The lowest replica that is not silent acts, with a file of its own | A successor cannot know what is in force, and an emptied disk forgets it. |
| A counter of bans and unbans for each prefix | 40 MB more at every replica, and two actors that both add leave a count that never balances. |
| **A few actors, each with its own bank of keys in a second variable** | 16,384 keys. |

A counter with one writer is a register: the writer publishes the difference, and it wraps. A key's two counters travel
together, which gives 128 atomic bits for a subject, a version and a check. The check is for a late update from the
actor's previous life, which would be added to a value that it was not meant for. The highest version stands. Actors
wait in order of rank, and only a record's owner lifts it.

A route and a ban are separate subjects, because any actor can run the script but only one host's ExaBGP has the route.

## What the tests found

Three coordinators run over a simulated ledger, with random kills, pauses, cuts and floods. After healing, a new attack
must be acted on, and then everything must be lifted and every record gone.

1. **A stampede at the cap.** Actors that were refused kept their timers running, so two were due when room appeared.
   The wait now starts when there is room.
2. **Seed 91: a record that lied.** An actor announced while cut off. Another announced and withdrew. The first one's
   record then arrived, said "in force", and hid the next attack. I had raised its version so that it would get a
   withdrawal of its own, without seeing that this makes a claim nobody can check. A start that is recorded late is now
   done again.
3. **Seed 26,688:** the same, but the actor died before it could do it again. So records gained an "unsure" bit.

## Act first, or record first

I first acted and then recorded, to save a tick. That leaves about 10 ms in which a crash loses the record of a route
that is out. The next actor announces again, and if it is on another host, nobody ever withdraws the first. An operator
who tests by killing the replica when the route appears aims straight at that gap.

Now the unsure record goes first, and a confirmation follows the action. A crash in between leaves a record, so the
withdrawal always comes. Whether the action happened is unknown, so it is repeated if the alert lasts 10 s more. In an
outage the record cannot go first, and the action goes ahead after 100 ms: a blackhole that waits for a switch is worse
than a doubled one. This version passes 100,000 seeds. The test suite runs 300.

The simulated ledger delivers every actor's records in the same step, so it does not explore their reordering. The real
ledger is tested only with kills and restarts of real processes.

## A kill in the middle

Under the address sanitizer on a loaded machine, the test of a restart during an attack once saw two announcements. The
logs were gone. To put the kill there on purpose, a test now has the kernel send SIGKILL from inside the actor's write to
the pipe or the log (`F_SETSIG`). All eight cases failed: a kill at the announcement or at either lifting repeated it, and a
kill at the ban gave a withdrawal for a route that was never announced. That last one was worse than the fault I was looking
for: an attack shorter than 10 s got no blackhole at all.

Our first reading, an unconfirmed record, needs an alert that lasts 10 s, and that test's flood lasts 6. It fits only if
stale totals kept the alert up. The other way in is a record that took over 100 ms, so that the action went ahead of it.
Which of the two it was is not known, so the fix covers both.

| Option | Why not |
| --- | --- |
| Never repeat an action that is in doubt | A kill just before it leaves the victim with no blackhole. |
| Repeat, and let ExaBGP hide it | It does: a GoBGP peer counts no update for the repeat. But the script and the log see it. Kept as the last line of defence. |
| Ask ExaBGP what it has | It needs a second pipe, and says nothing about bans. |
| A local note after the action | The gap shrinks from a tick to one system call, which is just where the test's kill lands. |
| `splice` into the pipe, with its offset in a mapped file | One system call is then both action and note. It cannot append to the log, and each command takes one of the pipe's 16 pages. |
| **A `vfork` child writes the command, the line and the note** | It outlives a kill of the replica. |

Only the last was built. A note is just the confirming record, early, so the coordinator treats it like any other. The
file names the host's boot and is never synced, since a reboot also empties ExaBGP. Notes are dropped 5 s after they are
saved, so that an old copy of a folder cannot bring back a record.

I also had a neighbour publish a dead actor's notes, for the other hosts' sake. Seed 2,708 showed it publishing one that
was long out of date, which hid the next attack. A check on freshness would have fixed that seed, but a late copy of a
withdrawal could also beat a newer announcement and leave a route out for good, so I removed it. Other hosts may repeat
an action instead.

At first a neighbour redid any recorded action that had no note after a second. A trial with 3,000 alerts at once then
gave 4,986 bans, because the first actor was alive and still working through its list. A neighbour now waits until the
owner is silent. The child costs about 0.12 ms an action: those bans take 0.46 s to log, where they took 0.10 s.

This version passes 100,000 seeds with notes, now including kills while cut off, and 100,000 without.
