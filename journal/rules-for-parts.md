# Rules for part of a prefix, and backlogs in the totals

## Parts of a tracked prefix

A rule applied to the tracked prefixes inside it, and was refused only if there were none. With a /24 and one /32 tracked, a group for the /25
covered the /32 alone, and its other hosts were banned by the limit of the /24.

| setting on a part | now | why |
| --- | --- | --- |
| `allow`, `alert_only` | Honoured | They decide bans, and a ban is about one address. |
| A limit | Refused, unless tracked prefixes fill the part or only the default route is around it | A lower limit could never be flagged. Honouring only a higher one would make the rule depend on its number. |

`alert_only` and `hold_ms` now follow the longest match. Treating a group with only a hold as one with limits was the short way, and was wrong:
inside a group with a high limit, it would have brought the default limit back.

## A backlog in the totals

Counts with no packets are proved from what the totals gain between looks. A gain was dated from the previous look, unless a publisher had been
silent. But a publisher is called silent only after 300 ms, so a shorter cut went unseen, and its backlog made 0.9 of the limit look like more than the limit.

Each gain now reaches back by those 300 ms, and none counts for 300 ms after a publisher has returned or held counts back. With both
taken out, the two backlogs in `canvass_test.cpp` are convicted. Updates carry the time of their traffic, which would be exact, but
an actor that takes sums gets none. Proofs from packets are as quick as before.

## A victim in a busy prefix

An unban held for as long as the prefix's alert, which ordinary traffic can keep on for ever. It now holds for the address's own flood, which is over
after 2 s under the limit. Findings likewise took their stretch of time from the whole prefix, and named the busiest neighbours. Once an address is
convicted, its own packets choose the stretch.
