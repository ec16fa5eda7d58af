# How the simulator checks, and how we know that it can fail

**Totals are checked all the time, not only at the end.** Comparing at the end would miss a wrong answer that a later
snapshot repairs. Each node's vector says which updates it claims, and the checker adds those up from its own record.
Saved updates are a list in order of time with one cursor for each node, so P4 costs almost nothing and is checked at
every turn, against the proven age itself and not only the 20 ms bound. Reading totals ends a node's lazy merging, so
some seeds read seldom.

**Who is sound is the fault injector's word.** If the system could excuse itself, "always stale" would pass. The price
is that during random faults only safety is checked. That hid a replica that loses one switch, until seeds began to cut
single links and demand service through them.

**Runs are short and the limits tiny.** Most inject faults for under half a second, and cost 10 to 20 ms with real
signatures. Rings of 16 updates and a single register found most of the bugs in [protocol-bugs.md](protocol-bugs.md).

**Random seeds alone have few teeth for the subtle rules.** We ran seeds 1 to 1,000 against each mutant:

| rule taken away | seeds that failed |
| --- | --- |
| waiting for any receipt | 984 |
| deduplication | 777 |
| waiting for the second receipt | 434 |
| waiting for the previous stream | 161 |
| merging in recovery | 79 |
| the digest | 58 |
| refusing a snapshot | 45 |
| stopping a superseded life | 19 |
| recovering with both others | 8 |
| the sync before a receipt | 3 |
| a partial subscriber passing only saved updates | 2 |
| registering on two disks; uncounting a superseded receipt | 1 each |
| a higher witness life; its sync; a superseded receipt in flight; a superseded proof; both trimming rules | 0 |

So each mutant has a scripted interleaving, run under four timings because two mutants changed their outcome after an
unrelated change. The zeros also led to a new kind of fault, which feeds updates to a changing subset of the
witnesses. It found a real bug within 9,000 seeds. We did not measure the table again with it.

**Two mutants taught us about the protocol.** Ignoring a witness's earlier lives broke nothing in its script,
because an outranked witness recovers again anyway, so the mutant has to stop the life from rising at all. And the
trimming mutants passed until the script hid the answers that make a node want a snapshot, since a node that wants one
drops nothing.

**A mutant is one edited file,** compiled without optimization and linked ahead of the library. The product has no
switch for it, and there is no second build tree.
