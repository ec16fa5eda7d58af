# Routes as a desired state, under a lease

This replaces the design of [acting-once.md](replaced/acting-once.md).

## The problem

In 0.3.0 a route was a command that one actor sent once, and recorded among the cluster's counters. Only an actor on the
same host could withdraw it. So the route stayed out, while `bans` was empty and `status` found nothing wrong, if that
actor was killed, if `actors` changed, or if a reload dropped `[actions.exabgp]`. "Blackholed" meant only that a line had
gone into a pipe, though ExaBGP might answer `error` or the router lack the family. Each of these was either a caveat in
the manual or a missing case in a table of who undoes what. More cases would not have ended that.

## The decision

Bans are a table that all actors share. Routes are a function of the table, every actor announces all of them, and the
bridge withdraws what nobody has renewed for 15 s. Nothing has to remember a route in order to undo it. An actor still
sends a withdrawal, but only to be quick.

Renewal is every 2 s, so a route outlasts a restart of its only actor. With a lease of 15 s, the router is right within
the 20 s that we promise.

### Where the table lives

| Option | Verdict |
| --- | --- |
| No table: each actor announces its own verdicts | Actors sample apart, so they would disagree, and bans by hand have no home. |
| The `actions` variable, as before | Whatever stalls saving, or takes shard 0 away, stops an unban. An attack is when saving is likeliest to stall. |
| A leader owns it, and the latest whole copy wins | A healed partition loses one side's orders. |
| **A record for each subject, the later stamp wins, exchanged over HTTP** | Built. It needs only the actors. |

A file at each actor would lose the bans by hand if all their disks went at once, which 0.3.0 survived. So the leader still
copies them into the variable, and nothing waits for that. The same code reads the records of earlier releases.

### How an actor learns what ExaBGP accepted

The documented pipe is one way, in a folder that the bridge cannot write to.

| Option | Verdict |
| --- | --- |
| A second pipe or a status file | Every installation would have to change. |
| An abstract socket | It does not cross network namespaces, and has no permissions. |
| **A byte-range lock on the pipe for each route** | Built. It needs no new permission, and dies with the bridge. |

ExaBGP says `done` for a family that the router lacks, so the bridge also reads `show neighbor extensive`. Acknowledgments
can be off and name no command, so a batch with an error is repeated one command at a time.

When a bridge is killed, ExaBGP keeps its routes and starts another. `clear adj-rib out` would also take the operator's
static routes, and `show adj-rib out` does not say whose a route is. So a bridge lists its routes in shared memory.

### Scripts

Only the leader runs them. A ban counts once it has started, and an unban only once it has ended, because a repeated unban
is harmless and a lost one leaves a customer cut off. An order carries an id, which is how a second actor knows that the
unban it is asked for is the one that just worked.

## What the tests found

Three coordinators run under random kills, pauses, cuts, floods and orders, with clocks that disagree. Seeds are those of
the test at the time.

| Seed | Cause |
| --- | --- |
| 163, 47 | An actor was killed while its ban script ran, and came back as a follower. Its record said "running here", so the leader waited for ever and never ran the unban. An actor now closes its own dead runs. |
| 471, 628 | A lapsed wish went round the three actors for ever: each dropped it, and then took it for new. Also, the allowance for clock drift was added once for each message in a backlog, which moved an alert's start past its unban. |
| 247 | My own fix for a guess about 471 left a peer with life 0, which is also the mark of a local record, so those were never sent. |

I twice blamed the first of these on scripts that ran at the same time on both sides of a cut. That was wrong for that seed,
but it can happen, and with skewed wall clocks the stamps may then name the wrong run as the last. Script records
therefore carry a version vector, and opposite runs that knew nothing of each other make the leader say it again.

The test of 0.3.0's folders found that only the first actor to read the backup read its own notes.

On a machine with three times more work than cores, the test of a kill inside an action failed twice:

- An actor withdrew a route and was killed before it had told the others why. They shared its pipe, found the route gone,
  and announced it again. A withdrawal now waits until the other live actors have its cause. Giving each actor a lease of its own
  would have kept an unbanned route out for 15 s after an actor's death.
- A new leader read the file of a stalled one, and took the lapsed wishes in it too. That gave a ban of 5 ms.

Under the thread sanitizer on that machine, an actor that was waiting for its unban script fell silent for half a second, and the next
ran the script again. A running script now gets 3 s more before its actor is given up. And some of 1,200 orders got 503, because every actor stalled for over 250 ms and then refused orders as if
it had been paused. Only a pause of a second does that now. After a shorter one an order waits, and one by hand no longer makes a new plan.

With these fixed, 20,000 seeds pass, and the test suite runs 200. A second test puts two real ExaBGPs before a real GoBGP,
and kills or reconfigures actors, bridges, speakers and the router, three faults at a time. In 39 seeds of 8 such rounds, the
router held what `bans` said after at most 15.4 s, which is a lease running out.

## An unban that outran its cause

On a very busy machine, a leader that was killed inside its unban line was followed by a second ban in 2 of 25 runs, and in 2
of 56 on an earlier commit. We suspected a follower's old proof. The files showed that both followers had ended their wishes
in time. The leader had ended its own too, but only in memory. The note of its line reached the file without that, so the next
leader saw an unban beside a wish that had 1.8 s of its grace left, and banned again.

| Option | Outcome |
| --- | --- |
| A line waits until the others have its cause, as a withdrawal does | Not built. It does nothing for an actor that is alone, or for the two cases below. |
| No ban begins once the linger is over | Not built. With a linger that is shorter than the delay of the evidence, nothing would ever be banned. |
| **A wish has no grace if its proof began before the last unban** | The scripted kill gives one ban, where it gave two. |
| **A note has the actor's own wish too** | This is for the mirror case, a ban's note with no wish, which the next leader would lift during the flood. We found that by reading, and no run has shown it. |

The third option also ended two cases that need no kill, and that scripted tests showed. An actor that wakes from a pause may hold a
verdict that is newer than its lapsed wish. And a slow actor may prove a flood for the first time after the others have lifted its ban.

## What it cost

I expected this to be smaller than what it replaces, and it is not: about 3,850 lines against 2,932. The coordinator, with
its ranks and unsure records, shrank from 685 lines to 430. But 0.3.0 had its replication and storage from the counters for
nothing, and the board, its exchange and its file take 820. Asking ExaBGP what it accepted and keeping leases take about 450
more. The lease alone, on the old records, would have been smaller, and would have left bans waiting for saving.
