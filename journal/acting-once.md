# One action from 400 detectors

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

## An open failure

Under the address sanitizer on a loaded machine, the test of a restart during an attack once saw two announcements. It
kills the actor as soon as the first one appears. Our reading is that the kill came before the record was confirmed, so
the route counted as unsure and was announced again. The logs were gone, so this is not proved, and it is not fixed.
