# A check of the fixes to operators' commands and inputs, before 0.14.0

A model as tester read these changes and tried to break them on bbbc48cc, with separate processes on four cores of a busy machine. It judged no short times.
The commits were e4b31475, b5086d22, 25eab9f4, c73c3432, db3b8ba6, fa51e31a, 34d7d7c1, 6314230b, c3112a68, 2f5252b2 and a8985ae9.

## Found

The scripts are in tests/open/cases/changes, and each passes with `--control`.

| bug | what the user sees | in 0.13.0 |
| --- | --- | --- |
| [21001](../bugs/21001-restore-hides-unsaved-updates.md) | After a restore, a stop or a retirement succeeds and loses counts. | The restore itself lost them. |
| [21002](../bugs/21002-biflow-with-egress-zero.md) | A biflow's answers are lost in silence if its egress is 0. | Yes |
| [21003](../bugs/21003-restart-passes-for-a-gap.md) | A router's restart is reported as a large loss. | No |
| [21004](../bugs/21004-tunnel-by-another-way-counts-twice.md) | A tunnel and its port still count twice in two layouts. | Yes |
| [21005](../bugs/21005-unrelated-tunnel-is-refused.md) | A replica refuses to start beside an unrelated tunnel. | No |
| [21006](../bugs/21006-restore-counts-a-moved-router-twice.md) | A restore counts a moved router's traffic twice. | No |

## What held

Each of these was run once.

- **Stored revocations.** Release 0.13.0 revoked three tokens, lowered a role and wrote backups. The new release kept all of that at every node after the upgrade, with an old cluster file, after restoring a backup from before the revocations, and after restoring the later backup onto empty folders. A total and an added prefix came through too.
- **Many revocations.** With 100,000 revoked tokens, one more was revoked at every node. Each `apply` took 6 to 26 s.
- **Divided prefixes.** Twelve tables in turn divided and joined six prefixes over three shards under traffic, while witnesses were paused for up to 2 s. None of 53,298 packets was unmatched.
- **Held counts.** About 1.4 million packets for 6,000 prefixes of a stopped shard outlasted two restores of the other, exactly. That held with a round trip of 340 ms to the returning witnesses, with 10% loss, and with a link of 100 kB/s.
- **Three lost folders.** In a cluster with a revision, 1,010 of 1,110 packets came through. The rest fits the updates under way, which 16604 says are dropped.
- **Flows from before the boot.** With every node's host up for 5 s, aggregators and a timeout of 120 s, a flood was flagged and banned. A long flow under the limit was not.
- **A tunnel over a bridge** was refused beside the bridge's port.
- **Slow disks.** With one slow witness 50 of 50 answers were fresh, and with two none, as in 0.13.0.

## Verdicts by reading

**The benchmark's judge** is at least as strict as before. The checksum is a further test, and the old comparison still follows it. A weakness excuses fewer misses.
The wait for level subscribers is more lenient in one way: a subscriber that is only late now has 20 s, where it was called wrong. No figure records that wait, so the benchmark does not hold P3's one second.
The checksum weights packets by key but not bytes, and it skips takers of sums, so those have only the old test when a run does not come to rest.

**The argument of [14701](../bugs/14701-fresh-while-a-switch-stands-still.md)** was not broken. No other node can tell the two histories apart, so only suspicion of every silent switch would keep that half of P4.
The new field is ignored in `Proof::on_overheard`, which a witness uses when it is alone. So "every update that had reached two witnesses" was checked only for takers of updates, and not for sums.

**Changed tests** were not compared line by line.

## Read and not run

The kernel's dropping (c3112a68), the exit status for lost output (db3b8ba6), the date of an accepted loss (fa51e31a), the probes of 34d7d7c1, and the fixes of 16405 to 16408, 16416, 16602 and 16603 were only read.
`variables publish` and its neighbours still print by `fmt::print` on this commit, which a later change mends.

## Leads

- `apply --prefixes` had not ended after 60 s while one witness stayed paused. It was not compared with 0.13.0, and may be two waits of 30 s.
- `Publisher::offer_leftovers` forgets inherited updates after 2 s of offers, saved or not. No run lost any, but a direct path that fails just then might.
- A restore onto other hosts gives out a new revision, so samples that wait for a grant should all be left out, in the case that most needs them. That was not run.
- A router that names only a flow's ingress now has the answers counted at that port. If they enter by another router, and both ends are tracked, they may count twice.
- Two counters that share a port and a domain may be taken for one run, and report one false gap, if the second is first heard after a silence.
- An announced addition that never commits may make a node put off unrelated retirements while the last shard is down.
