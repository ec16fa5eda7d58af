# An outside check of the fast lane, the window and bans

## The problem

Release 0.4.0 replaced detection, the pacing of updates and the choice of whom to ban, and P8 to P11 became stricter. The
[history checker](independent-check-of-sums.md) still took a warning for enough when witnesses were down, never tried the sure rate,
judged neither memory nor bans, and had lost its sampled traffic. A model that wrote none of the program extended it from the promises
and the manual, and read the source only to explain what a run had found.

## What it now counts as broken

| promise | check |
| --- | --- |
| P1 to P7 | As before. |
| P8 | A flood is missed, or flagged after 50 ms, even with every witness dead, deaf or paused, or through deaf ingresses. An alert begins over 1 s after its traffic, or outlasts its hold time by 2 s during a fault. |
| P9 | After 2 s of blindness, `status`, `/v1/status` or `/metrics` lacks a cause or a sure rate. A flood at the stated rate is missed. Any flood is missed while the state stays `full`. |
| P10 | A node grows by over 5% and 4 MiB in the last third of a 24 s overload. After 20 s of ordinary traffic a replica is stale, weakened or holding counts back. |
| P11 | An address is in the JSON lines or `/v1/bans` before its own packets passed a second of the limit. A ban begins or ends over 2 s late. |

The most useful probe takes a replica at its word. It reads the sure rate during a fault and floods at exactly that rate, just as the next
stop begins. It needs no opinion on what the program should manage, and it found the first two faults below.

## Findings

| | on | what happened | then |
| --- | --- | --- | --- |
| 1 | b8b5908 | With replicas stopped for 80 ms in every 900, or 160 in 1,500, the sure rate fell back to 1.15 times the limit between stops. Floods at that rate were missed everywhere. | Fixed in 23c2052. |
| 2 | b8b5908 | With stops of 20 ms in every 50, six of eight floods at 1.15 times the limit were missed while the state stayed `full`. No node had waited over 2 ms for a core. | Fixed in 23c2052. |
| 3 | e41ef79 | With every packet sampled, `sparse_samples` stayed for 21 s and for over 51 s after stalls on a starved machine. Two attempts to provoke it failed. | Changed in 23c2052. No soak has been run since. |
| 4 | 7a641ca | When a replica lost both its leaves at once, 173 of 300 flags came over 50 ms late, the latest after 311 ms, and 18 never came. | Fixed in 483b320. |
| 5 | 7a641ca | Behind policed links, witnesses grew in steps. In 100 s two of six went from 97 MiB to 113 and 117. In 330 s one stayed at 62 for four minutes, reached 187 when the machine was starved, and settled at 104. | Open. It is not shown to be a leak, nor to be bounded. The check still fails on it in some runs. |

No run had a wrong total, a false alert or a crash, and none had a wrong ban once 212b369 was in. Before that commit the new checks
reported every brief flood as a wrong ban. Before the fast lane they reported missed floods without witnesses, a flag 1.1 s after its
traffic, and the silence of stopped replicas.

## The runs

Each had 100 replicas and a high scheduling weight, on a 32-core machine whose load average was 45 to 110. The times are therefore no benchmark.
Flags are those with a deadline.

| commit | shape | faults | saved | flags raised | p99, most in ms | found |
| --- | --- | --- | --- | --- | --- | --- |
| edb5154 | Sums | 13 | 12,535 | 3,194 of 3,194 | 27, 28 | |
| edb5154 | Sums | 5 | 42,181 | 624 of 624 | 28, 29 | |
| edb5154 | Updates, no leaves | 8 | 11,510 | 1,934 of 1,934 | 30, 59 | Two late, after 189 ms without a core |
| edb5154 | Sums, 2 shards, cut short | 10 | 41,995 | 2,908 of 2,908 | 28, 29 | |
| c3c3c5f | Sums, with attacks | 8 | 18,696 | 786 of 786 | 27, 28 | |
| 2a90ee5 | Updates, with aggregators | 16 | 29,044 | 3,682 of 3,682 | 27, 28 | |
| 2a90ee5 | Sums, 3 switches | 7 | 28,829 | 1,641 of 1,641 | 35, 38 | |
| b8b5908 | Updates | 9 | 26,058 | 1,996 of 1,996 | 27, 28 | 1 |
| 7a641ca | Sums, 2 shards | 16 | 21,867 | 3,182 of 3,200 | 307, 311 | 4 and 5 |
| 7a641ca | The same in overload for 100 s, at normal weight | 1 | 33,215 | 5,700 of 6,300 | 45, 48 | 5, and six floods missed while starved |

Together they answered 533,220 reads, emptied 276 disks and put back 19 old ones. Two soaks of six minutes on e41ef79, with 10 and 12
replicas at low priority, added 103 faults and 119,793 saved calls. One of them missed 43 flags, each after over 300 ms without a core.

On 74f9a15, three runs with eight replicas repeated the faults of findings 1, 2 and 4, and raised all 448 flags. The slowest with a deadline took 26 ms.
The short runs in `ctest` passed on 483b320 under both sanitizers, on two cores.

The check was repeated on db1b330, with the faults that its author had chosen and 100 replicas. All three runs passed, and finding 5 did not show.

| shape | faults | saved | flags raised | p99, most in ms |
| --- | --- | --- | --- | --- |
| Sums | 12 | 28,127 | 2,289 of 2,289 | 26, 27 |
| Updates | 13 | 19,862 | 2,080 of 2,080 | 27, 27 |
| Sums, 2 shards | 11 | 13,182 | 2,890 of 2,890 | 26, 26 |

Two small fixes followed, so it ran once more on a8225be. For lack of time the three clusters ran together, beside a compiler. They saved 74,207 calls with no wrong total, alert or ban.
The second and third passed. **The first failed:** one flood of 1.15 times the limit was missed at all replicas, and a sampled one at its stated sure rate was missed at eight, after waits
for a core of 166 and 122 ms along the path. In both cases the state was `full` two seconds later, against P9. This is open, and was not traced or run again.

## The checker's own mistakes

- It read the kernel's scheduling counts in the process that sends traffic. The gap before each flood looked like an exporter that holds
  samples back, so brief floods were missed. So did one datagram a tick at each ingress. Each now gets one every 4 ms.
- Twenty datagrams of a spray seemed lost. The kernel drops packets while `tc` changes a queue: 299 of 3,630 in a trial with no cluster.
- A flood through one stopped ingress overflowed its sFlow socket, and only 27% was counted. Such floods are no longer judged.
- It waited for a drain behind a link of 100 kB/s. Ordinary traffic takes 90 kB/s of that, so the overload had not ended.
- It excused a brief flood when ingresses had waited 5 ms for a core, which hid two misses of finding 1. The bar is now a tick.

## Changed fault tests

Changes to `tests/unit`, `tests/cluster` and `tests/hosts` from 93ea209 to 74f9a15 were read beside what they replaced. Those to `tests/sim` were not.

| change | verdict |
| --- | --- |
| The coordinator's tests were rewritten for leases (a732271). | Weaker at first: no kill around a script's start, no bound on the table, no record of 0.2.0. 7c5280d restored all three. The random test has 200 runs instead of 600. |
| No kill inside a write to ExaBGP's pipe, and routes are withdrawn while totals are stale (a732271). | With cause. Every actor repeats those writes, and a ban must now end with its linger. |
| Over a thousand orders must all answer 200 (a732271). | Stricter. |
| An order waits 4 s at a paused actor before it must be refused (7415a5c). | Slightly weaker, since orders now wait through a stall. |
| Tests of key reuse became tests of renumbering (f0b0020). | As strict. |
| The tests of the pacer and of heavy-first are gone (465f2ba). | Their mechanisms are gone, and the simulator and the signaller's tests have successors. The refusal of bad limits by `KeyLimits` was restored in a47e6af. |
| Held counts could be drained one at a time (465f2ba). | Weaker at first. Restored in 11d4fbd. |
| Dead witnesses and leaves are a problem, and no longer a weakness of detection (11d4fbd). | Follows the new promise. |
| A publisher's clock may leave gaps, and two tests of the uplink's delay are gone (11d4fbd). | With cause, since no flag uses that clock. |
| The detector's tests run on signals (253b9a2). | As strict or stricter, with two exceptions that P8's second demands: a tick of 3 s raises nothing, and alerts end at a delay of up to 600 ms instead of 5 s. |
| The tests of naming by share are gone (212b369). | Stricter, except that a short flood beside a busy neighbour was left out. It has been restored. |
| A victim beside an exporter that sends in batches now has a prompt exporter, and the script's rate is of one source (158e160). | Weaker as tests of a cluster. Unit tests keep both cases. |
| The benchmark's judge no longer excuses floods for dead witnesses (1dcb655). | Stricter. |

Another model read the later changes, up to db1b330. It found ten as strict or stricter, and these four weaker.

| change | then |
| --- | --- |
| The shortest gap that must be reported went from 50 to 60 ms (0abfe4e). | The failure was most likely the fault that 2021be4 fixed. The 50 ms case is restored, and passes. |
| A spray could take two frames instead of one, with no test of when (2021be4). | The test now demands exactly one frame below an eighth of a share, and exactly two above. The second frame is a deliberate step beyond the design. |
| A publish of a thousand prefixes could be acknowledged under any topics (36ba4db). | It must now be all four, or one catch-all. The check of a small publish still waits for an idle window. |
| Five tests run alone (75fcb58). | Their assertions are the same, but they no longer meet the load of other tests. |

## What it cannot see

- Waits for a core are summed along the path, and at this load often came to 40 ms. A flag that is a little late can pass as starved.
- A kill leaves the page cache intact. All nodes share one clock, no link has a fixed delay, and no disk is slow or full.
- An ingress sees at least 1/100 of a flood, and floods come one at a time.
- Routers, scripts, Prometheus rules, groups, partial subscribers and the library's own calls are not exercised.
- An overload lasts 24 s, which cannot show slow growth.
