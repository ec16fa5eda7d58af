# Orders in the register, and unbans as exemptions

This replaces the backup and the unbans of [leases.md](leases.md) and [actors-that-disagree.md](actors-that-disagree.md).

## The problems

In 0.6.1 an order was confirmed by most actors' disks or by a backup among the totals, and either made a list fresh. The two need not meet
([3031](bugs/3031-two-stores-confirm-orders.md)). An unban was a tombstone, and the backup had room for about 7,680 (1506). A restore rolled the backup back
unseen (1448). It had no record of scripts (1319), and could show a write that was not saved (1252).

An unban held for "the same flood", which cannot be observed: 1212 and 1337 ask for opposite answers to like evidence. Each fix moved the wrong answer elsewhere
(1318, 1336, 1338, 1421, 1471, 1473, 2411).

## Unbans

An unban is an order with a length. Each wish has the start of the newest traffic that proves it, and is void if that is not after the end of an overlapping exemption.
That one comparison replaces blind spells, excuses and doubt. An exemption is kept past its end while a wish that it voids may be about, or a lingering ban would return.

`--all` writes an exemption for each ban that its actor knows. Any actor that finds an older wish which it missed adds one. The first version told "older" by stamps alone,
and the seeded test of the coordinator then exempted a new flood at seed 0. A wish now also has its ban's start on the steady clocks, and both must agree.

## Orders

| option | outcome |
| --- | --- |
| Only the register holds orders. | Simplest, but no unban works with two witnesses down. Not built. |
| Last writer wins, with tombstones in the register. | Bounded tombstones are 1506 again. Not built. |
| Live orders and a vector of all seen, at each actor and in one cell. | Chosen. One merge serves the peers, the file and the register. |

Three things were added to that textbook set.

- **One order for a prefix.** If neither of two knew of the other, one of them had an unknown outcome, so either result is allowed. The later stamp stands. With "add wins", a ban that got 504 would outlive a later, confirmed unban.
- **Attempts.** Actors that are apart can each take an attempt at one request. A copy that knows the request, and no longer has its order, lifts the other attempt too.
- **Restores.** The cell names the history that wrote it. Under another, its bans get a flag, which any copy that has the same ban without it clears. The plan was to wait until every actor had merged.
  The flag needs no list of actors, and is stricter where a kept folder is older than the ban.

`seeded_orders_test.cpp` checks this against an oracle. Its first 4,160 seeds passed, and the rule for attempts was still wrong three times:

| seed | what happened | fix |
| --- | --- | --- |
| 4160 | A late attempt at `unban --all`, at an isolated actor, had the later stamp, and lifted a ban that was confirmed after the first. | Of two attempts, the earlier stands. |
| 26314 | A retry replaced a confirmed ban. Then a folder returned in which its first attempt had been undone. | A ban also stands for the request that it replaced. |
| 10531 | That fix gave an old, unconfirmed ban the stamp of the retry, and it overruled a confirmed unban. | It stands for that request with that request's stamp. |

Seeds 0 to 59,999 then passed.

It was a wrong guess that an actor could simply do nothing until it had read the register. `test_shard_down.py` showed that no flood was then banned after a restart with the first shard down.
Now only bans by hand wait. The price is that a flood may be banned in its exemption, if the witnesses are away and no actor at hand has that exemption.

Old orders convert with each prefix as a run of its own, numbered by stamp. So files and the old variable can be converted at any actor, in any order, any number of times.
The variable stays in the layout of an old cluster, and is only read. A new cluster has none.

## Scripts and calls

A second cell lists the hosts that hold a ban script's work. At first any actor took over the entries of a host that did not answer over HTTP. In a partition it then ran the unban
script for floods that it could not see. Now the host must also be silent as a publisher, or no longer an actor.

A script that outlived its actor had nobody to end it (710). `timeout` as its parent would take the lead of its process group from it, and `sleep` in a second shell leaves an orphan for each run.
So one `bash` waits in `read -t` inside the group.

A signed call names the receiver's run, the caller's run and a number. The first call to each run is turned down with that run's name, and sent again.

## What testing by others found

| trigger | result | fix |
| --- | --- | --- |
| An actor is down during an unban, and is the first to start after a restore. | Its folder cleared the flag, and the lifted ban was announced again. | The plan was right. The set has the stamp of the last restore, and older bans wait for every actor, for a command, or for an actor that was at work until the restore. |
| A reshard or a renumbering, with no actor's folder left. | The new history passed for a restore, and every ban was suspended. | The command writes the new history into the cell. |
| A backup from before 0.7.0 is restored, with no actor's folder left. | The old variable put lifted bans back in force. | They are converted as suspended. |
| An upgrade in which the file of added prefixes comes late. | Their bans were lifted for good, as untracked. | No ban is lifted while a key has no name. |
| An unban with the text of an earlier one, and another time. | 200, and the end did not move. | 409. |
| A ban script starts straight after an unban script, the others hear only of the unban's end, and the host loses its folder. | The log's entry was the first ban's, so that unban passed for its end, and the host kept its ban. | The end of an unban script removes the entry, and the next ban gets a new one. |
| A host loses its folder, and bans with a clock that is behind (seeds 2605 and 8149 of the first 16,000 of `seeded_scripts_test.cpp`). | An unban of its earlier life had the later stamp, with the same result. | A host holds what it ran or finds in the log until its own unban ends, whatever the stamps say. The price is one more unban if it is killed before the log is written. A stop writes it. |
| A restore, while an actor has other prefixes or rules. | A fresh list had none of 15 bans. An actor upheld no ban that it had as suspended, and a ban that only another's rules forbade was in no list. | Suspended bans are upheld, and every ban that is out of force is listed. |
| A restore that is not yet settled. | A fresh list lacked orders that only another actor had. | No list is fresh until then. |

An actor that runs through a restore, but was cut off from both the witnesses and its peers during an unban, still vouches for the ban that it has been enforcing.
The ban ends once an actor that knows of the unban is up.

On real processes, six clients gave about 2,200 orders and read about 2,000 fresh lists in four runs of 30 s, while actors were killed, paused and given old or empty folders, and witnesses
were killed and paused. No answer was wrong, and every host undid its bans. That found none of the faults above.

## The cost

Each order sends, stores and parses the whole set, at about 100 bytes for each ban by hand. These are single runs with three actors, at a load of 40 to 80 on 32 cores, the new program without LTO:

| | 0.6.1 | now |
| --- | --- | --- |
| Median of the first 100 bans | 23 ms | 40 and 57 ms |
| Bans from 16 clients | 7,900 in 132 s | 3,900 in 103 s. 7,900 were not done in 170 s. |

Sending only what a peer's vector lacks would cure most of that, and was not built. The vector grows by 16 bytes for each run of an actor that takes an order, and never shrinks.

Under the thread sanitizer on four cores, 1,200 orders from 32 clients got 504, and a profile showed that the register was a small part of that. Half of the time went on the actors' messages:
the JSON library read the orders' Base64 a byte at a time, twice for a call and four times for an answer. Every actor also wrote each order to the register at once, so three writers raced for the cell.
These are single runs of that test, on a busy machine, with its cores taken by real-time priority. Each row adds to the one above.

| Change | Four cores | Two cores |
| --- | --- | --- |
| None | 504 among the bans, after 203 s of CPU time | not run |
| The orders and routes bypass the JSON library, the HTTP client leaves the answer unparsed, and an actor that has heard of an order waits before it writes. These were not timed apart. | All done in 35 s, with 124 s of CPU time | not run |
| No orders go back to an actor that has just sent them all. | 30 s | 504 |
| The actor that waits offers the orders that it had before the wait, which are saved by then, so it seldom writes. | not run | All done in 46 s. The slowest exchange with the register took 1.06 s. |
