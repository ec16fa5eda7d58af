# Outside check of the one configuration

A model that did not write [the design](../one-configuration.md) tried it on real processes, on loopback and in a network namespace. Each case ran once or twice.

## Found

[9501](../bugs/9501-moved-restore-loses-later-rules.md), [9502](../bugs/9502-revocation-skips-retired-replica.md), [9503](../bugs/9503-accepted-loss-revives-token.md) and [9504](../bugs/9504-repeated-apply-confirms-revocation.md). The author had named the first two.

## Held

- In a library's cluster with a folder for each host, `reload` revoked by `tokens remove` and by hand, and named a paused node. That outlasted old files and a lost folder (tests/cluster/test_library_tokens.py), and a restore of an earlier backup.
- There, with no witnesses, `reload` revoked at the switch and failed, and `--without-witnesses` opened a restarted switch to the other token only.
- A replica that restarts with no witnesses does what it did in 0.9.2: it detects nothing, and the running actors still list, ban and unban. If all replicas restart, neither release takes an order.
- A cluster of 0.9.2 with one token revoked, and one revoked and brought back, kept both outcomes. Its operator's folder applied with no `--overwrite`.
- A resharding from a folder that lacked a revocation kept that and the rules, and `reload` and `apply` worked afterwards.
- A rehearsal from an old folder left the real cluster alone, and its note did no harm in the real folder.
- A cluster could be founded again over its old note.

## Seen only in the code

A token that 0.9.2 dropped by a restart from an edited file, with no reload, is revoked only by the first `apply` or `reload` of the new release. Until then an old file brings it back.

## Not tried

Real hosts, a change of key, aggregators, a packaged switch under embedded witnesses, and kills in the middle of a restore.
