# Room for records

## The problem

An actor's one thread studies and records every attack. A carpet that moves can begin attacks faster than they are finished, and the backlog then grew without bound (bug 16203). The history keeps only the last 10,000 records, so most of that work was for records that had already given way.

## Options

Only the last was built.

| option | judgment |
| --- | --- |
| A faster recorder | It moves the rate at which the backlog grows. The hashed tables do that much. |
| One fixed bound | A carpet of the smallest floods would keep the largest from being recorded. |
| A bound, at which the smallest flood gives way | It needs the chronicles in order of size, and a way to close a record whose flood goes on. |
| A bound that grows with the size of the newcomer | Chosen. It needs no state, and never drops a record that has begun. |

Any flood gets a chronicle while there are under 10,000. Each doubling of its multiple of the limit allows 1,024 more, up to 30,480 for a million times the limit. So a carpet always leaves room for a flood of twice its size. A flood that was refused is offered again at each look, since it may have grown. Bans do not depend on the recorder.

With that bound alone, three floods of 100 times the limit were banned within 1.4 s under the carpet of bug 16203. But each waited in one queue with 11,000 small ones. The first record was listed 40 s late, and the second had 5.3 s of its flood's 8. So each doubling now has its own queue, and the queues take turns.

## What it cost

An attack that begins and ends while the recorder is full has no record. `status` counts those. The history still drops its oldest records first, whatever their size, so a carpet pushes a large flood's record out of it.

Under the carpet of bug 16203 the actor levels off at about 690 MiB. That figure includes the ingresses' samples of the last 20 s, which grow with the rate of new floods, and not with time.

A run whose three cores were shared with other tests pointed to a second way to grow, whose cause was read in the code. The feed does not hold an actor's own stall against the ingresses, and it took every slow turn for a stall. So its clock fell behind, and it forgot ever later. The actor had 1.3 GiB after 65 s, and the large floods' bans took 3 to 12 s, though their records were whole. The feed now excuses at most 20 s. That run was not repeated. An actor that lacks a core still takes in every alert before it bans for any.
