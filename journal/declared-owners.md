# The operator names each router's owner

## The problem

Up to 0.9.2 the first replica to hear a router owned it, and a router was whatever addresses, start times and fingerprints of its traffic suggested. [That design](replaced/owners-by-trails.md) took about 3,500 lines, and eleven of its bugs were still open or partly fixed:
[4015](bugs/4015-router-with-two-agent-addresses-counts-twice.md), [4016](bugs/4016-change-of-owner-loses-or-doubles-samples.md), [4441](bugs/4441-stop-loses-waiting-records.md), [6002](bugs/6002-handover-is-not-named.md), [6319](bugs/6319-first-grant-is-never-renewed.md) and [6860](bugs/6860-restamped-datagrams-count-twice.md) among them.
Every replica that heard a router kept every datagram and compared it with every other's list, all the time, because any of them might become the owner at any moment.

## The design

An `[[exporter]]` names the owner, so a replica that is not named keeps nothing. What is left is that replicas get a revision at different times, or never.

- **One cell says who holds each address.** Whoever reads it first enters all declared routers, so 400 replicas that start together make one write. A replica whose revision is older than the table's changes nothing.
- **The new owner asks, and only after it has heard the router for 2 s.** The holder counts until then, whatever its own revision says. So the cut always falls among datagrams that the new owner has kept, and the operator may point the router there a day after the `apply`.
- **The cut is each stream's last number, clock, arrival and a print of its body.** If the new owner has had that very datagram, numbers decide. Otherwise it counts at once only if the router is declared with `same_datagrams`, and its numbers go on from the cut or it has plainly turned. Release 0.10.0 guessed that without the key, and [could count twice](bugs/9603-own-numbers-count-twice-at-a-move.md). It leaves out and reports the 2 s that remain in doubt.
- **A holder that does not answer for 5 s is forced, with no command.** The operator has already said who is to count, and the fence makes it safe at any time. The 5 s count only while the witnesses answer the heir, so their outage forces nothing.
- **The fence holds a count of forcings for each replica,** which the table has too. A grant stands while the fence's count is not above the table's. The old fence had only a version, so a first look could not tell an old rise from a new one.
- **A ticket goes with each datagram.** Records that wait for a template keep it, so they count wherever the datagram does, however late they are read.
- **A standby is a loan.** An owner that stops cleanly marks its routers as lent, and the same steps move them there and back.

## Options that were not taken

| option | why not |
| --- | --- |
| The declaration alone, with no table | A replica that was cut off during an `apply` adds what it held when it returns. |
| The old owner cuts when it gets the revision | The new one may get it later, and has kept nothing by then. |
| A record for each router's name | Renaming and moving in one `apply` gives two records, and both count. |
| 64 cells, as before | A router's addresses fall in different cells, so its move is not one write. |
| A standby that takes over from a silent owner | It would cost the 12 s of a forced move at every stall of 5 s. |
| Counting the doubtful 2 s | For a router that packs for each collector and sends in batches, that doubles a whole batch, and can ban. |
| A list of owned routers in the folder | It would let a replica that restarts with no witnesses prove bans. It could be old, so 0.9.2 did not trust it for that either. |

## What it costs

- A router that the operator points elsewhere without an `apply` is not counted. Its owner reports it as silent.
- A datagram that only another replica got is no longer added to the totals. The owner reports it as missed.
- A router that turns raises no alert for about 2 s.
- A clean stop passes routers on only if they have a standby.
- An owner with no witnesses must learn [by the fast lane](rival-owners.md) that it has lost a router.
- Anyone who can reach a listener can make its ingress blind by one well-formed header, since that is how an undeclared router shows.

## Wrong guesses

The seeded simulation found all of these. Its first 3,000 seeds with faults had 13 doubled packets.

- A lower number after the cut was taken for a straggler for 30 s, so a router that restarted soon after a move lost samples. That doubt now ends 2 s after the stream's first datagram that follows the cut.
- Any number up to 2,048 above the cut was taken to go on from it. A router with its own numbers for each collector then doubled a batch. The step must now be one datagram, and an earlier datagram at the new owner can show that the numbers differ.
- A router was taken to have turned if a datagram came a second after the old owner's last. One batch on a slower path looks the same. The new owner must itself have heard a second of traffic.
- A higher number before the cut's datagram was taken to have overtaken it, though it may be from before a restart. Its clock must now fit.
- A standby that stopped went by a count of routers from its previous step, and kept the loan. The owner then had to force it.
- The new owner erased the cut once it had read it. After a quick restart it then counted datagrams that were still on their way. The cut now stays for 30 s.
- A stream that a restarted holder had not heard was counted from that restart on. Its earlier life may have had the same datagrams up to 2 s sooner.
