# A check of copied folders, whole publishes and paths

A model that had written none of them ran these on real processes, on one host with ext4.

| tried | result |
| --- | --- |
| All three witnesses' folders put back to old copies, with the replica's deleted. By `cp -a` into an empty place and over the folder, hard links, `tar` both ways, and `rsync` with and without `--inplace`, after clean stops and after kills. | None of the 14 gave an old total as fresh. |
| The originals put back after a move by copying and `adopt`. | The total went back. That is [the assumption](../bugs/4020-several-old-folders-turn-saved-totals-back.md), which now says so. |
| Copies started twice without `adopt`, then adopted and killed at once, with one shard and with two. Copies beside running replicas. | Totals and added prefixes were whole. |
| 40 rounds of stops and kills within 0.25 s of the start, with `mv`, `chown`, `chmod`, `touch` and hard links in between. | The cluster came up whole, and no folder passed for a copy. |
| Copied folders of 0.9.2, then a backup, a restore with a kill, and reshards to two shards and back. | The same. |
| 1,478 saved publishes of 6,000 keys from Python, beside 2,917 reads, while publishers, witnesses, aggregators and switches were killed. With updates, sums, two shards and up to 3% loss. | No read had a part of one, and the totals lay between what was saved and what may have been. |
| Mixed IPv6 headers of up to 1,000 bytes on an interface: with link flaps while copies wait, past the room for copies, and past the ring. | Totals were exact, or short by just the reported drops. A flood was flagged afterwards. |

It found [9451](../bugs/9451-applied-short-window-stops-nodes.md) and [9452](../bugs/9452-restored-shard-keeps-old-prefix-versions.md), and traced [9302](../bugs/9302-host-waits-for-snapshots.md) and one seed of [9353](../bugs/9353-two-fresh-seeds-fail.md).

Not tried: large publishes from C and C++ with kills, power cuts, other file systems, handovers of an interface, probes under overload on real processes, and an aborted add of a prefix.
