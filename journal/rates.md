# Rates at a replica that takes sums

## The problem

A replica that takes sums has no updates to detect on, and its totals are most of a second old or more. The detector was one class that
measured, judged and kept alerts in its tracks. That tie had two more faults. An alert held its track for good, so past 32,768
alerts no flood of any size was flagged. And an alert ended by counting periods in which the totals were fresh, so at a site
15 ms from the switches it never ended.

## What was built

A meter makes reports, and the detector judges nothing but reports. A replica that takes updates runs both, so the far
path and the near path share every line that starts or ends an alert.

**Calm is proved in the meter's time of arrival.** I first drew intervals of traffic time, each ending at the time that the totals
were proved for. They do not join: a list's peaks cover what has arrived, which runs ahead of that proof by its age, and
at an age above the time between lists no two intervals touch. So lists join by arrival, and the proof of age is applied once, to the end.

**Intervals join only within one source.** Joining any two aggregators' would end alerts sooner on a lossy link. But an aggregator
that is cut off from the updates sees calm all the time, and would bridge another's gap.

**An old report has two guards.** Its age in a switch's time stops a report that is seconds late. That alone fails when the hold time is
under a second, so an ended alert also remembers how far it was proved calm. Each guard has a test that fails without it.

**Sums are named by their group's name,** not by a digest of their members. With a digest, adding one prefix would blind that sum until
the aggregators and every replica had reloaded. Ingresses do not count sums at all. They give each member an equal part of the sum's
limit when they choose their cut, which needs no second variable and no reload at once. The price is that a spray inside a large group is
all heavy, and reaches the hard cap, which is reported. A sum that spans shards is not added up: peaks from different moments
would no longer be a lower bound.

**When tracks run out,** my first rule raised the sieve's bar from the levels of the refused keys too. Those levels are
themselves scaled by the bar, and a test with 1,000 floods for 200 tracks drove it to 10^9 times the limit. It now follows only the evicted tracks.

## 3,000 floods at once

`carpet.toml` puts 23 million entries a second through one thread, and 15 million of them belong to floods. These are runs of 9 s
on a quiet 32-core virtual machine, one each and two of the last build.

| Build | Flag p99 with aggregators | Without | Missed |
| --- | --- | --- | --- |
| The split alone (b3fac1e) | 99 ms | 67 ms | 7 and 29 |
| Flagged tracks rest in four rounds of five; steps are not rounded down (da58b17) | 45 ms | 54 ms | 0 |
| Tracks from huge pages, taken when needed; recall with a bitmap and prefetching | 63 ms | 61 ms | 0 |
| Memory for 4,096 tracks touched at the start (545e303) | 47 ms | 44 ms | 0 |
| The list's memory too; no ingresses at first; no pause between recalls | 33 and 40 ms | 161 and 38 ms | 0 |

I expected the sums to be the cost. In the steady state it was the record of ingresses and the hash lookups, and resting removed both.
At the onset, the kernel took 9 ms to grow the heap by 10 MB. Huge pages made that worse: on this machine fresh memory costs
about 1.8 ms a megabyte however it is mapped, and they took it in one stall of 14 ms. `meter_benchmark` did not show it, because it had
just freed as much. Only memory that is touched at the start helps.

The scenario's 35 ms is not yet met in every run. I did not find the cause of the 161 ms, a run in which updates were applied
233 ms late at p99. In the others, the onset costs the one thread more time than it lasts. The next things to try are the alerts' own
memory, which is still fresh, and starting tracks before their recall, so that fewer entries are handled twice.
