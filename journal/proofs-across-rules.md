# Proofs across changes of the rules

A flow record can come minutes after its traffic. Bugs [9405](bugs/9405-ban-for-flood-under-alert-only.md), 12001, 20704 and 20705 all came from judging such traffic by rules that were not yet in force when it passed.

## The options

None but the last was built, so there are no numbers to compare.

- **Stamp each verdict with its revision, and close all cases at a change.** A review proposed this in place of `PastRules`. It does not help with 20704 or 20705: those records arrive after the change, so their cases and verdicts have the new revision. What matters is when the traffic passed.
- **Ask for traffic from after the last change of any rule.** That needs one time and no past rules. But every unrelated `apply` would put off bans by up to two timeouts, and a program that applies once a minute could put them off for ever.
- **Store the past rules on disk.** A restart would then cost nothing. It needs a format, and a new disk or a new actor needs the guard all the same.
- **Keep the last four sets in memory, and ask each the whole question.** This was chosen. A set had only been asked whether it had a response for the victim. Now it is also asked for its allowances (`BanRules::allowances_for`), and the proof must pass one. Traffic from before the oldest known set, or the actor's start, proves nothing.

## What it costs

A proof that fails this test is still a reading, so no standing ban lapses. A flood that goes on is proved again by its later traffic, within `confirm_ms` where there are packets, and two timeouts where there are flow records. That wait now also follows a start of all actors, and five changes within one record's span. While one actor keeps running, its proof stands. In one run on a busy machine, with a timeout of 4 s, two floods that went on were banned within 9.5 s of a lowered limit. Two more were banned 6.5 and 10.2 s after all actors had started again, and the first two bans stood throughout.

The past sets are read against today's tracked prefixes, since limits go by address.
