# The outside check of 0.12.0

A checker who wrote none of the product recorded what clients sent and got while nodes failed, and checked the records against docs/promises.md.
**No loss and no wrong answer was found.** The machine was shared, at a load of 20 to 140 on 32 cores, so no time was judged.

## The promises

The brief's promises are P1 to P7: counts are added once and in order, converge, are labelled truly, and outlive restarts and outages. The manual adds the rest.

| promise | checked by |
| --- | --- |
| P1, P2, P5, P6, P7 | Every recorder. Each total must be the sum of a ledger's first calls, whole, with all saved ones, and never lower than before. |
| P3 | Every recorder, but only that totals end equal. |
| P4 | Every answer must hold what was saved by its stated age. `heavy.py` and `region_record.py` also count what any replica had answered. |
| P8, P9 | `run.py` and `region_record.py`: no crowd is flagged, and each miss is reported. `heavy.py`: no crowd is flagged. |
| P10 | Only that each cluster recovers. |
| P11 | `run.py`, `operations.py` and `region_record.py`. |
| P12, P13, P14 | Not checked here. Policing has [its own check](outside-check-policing.md). |

`tests/history/heavy.py` is new. Beside `library.py`'s C++ and C clients, four thin clients make calls that each touch 64 topics. Others read 20 to 131,072 keys by `POST /v1/read`.
A taker applied over 3,200 updates a second in 68% to 77% of its samples, outages included. Two records were each spoiled in four ways, and all were caught: a part of a call, one more byte, an old total, and halved ages.

## The records

All are of release builds. The last six are of ef7ffcd5, and the others of 7dfedfa5.

| recorder | seed | cluster | faults | saved publishes | answers | result |
| --- | --- | --- | --- | --- | --- | --- |
| `heavy.py` | 13001 | updates | 5 | 5,594 | 9,171 | held |
| `heavy.py` | 13003 | updates | 7 | 11,769 | 15,523 | held |
| `heavy.py` | 13002 | sums | 7 | 6,486 | 10,914 | held, at the third try: see below |
| `run.py` | 13021 | updates, with sprays | 8 | 7,015 | 12,158 | held |
| `region_record.py` | 13011 | three regions | 5 | 2,001 | 7,633 | held |
| `region_record.py` | 13012 | the same, 1% loss | 5 | 1,760 | 6,060 | held |
| `heavy.py` | 13004 | updates | 7 | 7,680 | 16,180 | held |
| `heavy.py` | 13006 | updates | 4 | 2,783 | 7,205 | held |
| `heavy.py` | 13005 | sums | 5 | 7,408 | 8,762 | held |
| `run.py` | 13022 | sums, two shards, leaves | 8 | 1,561 | 2,524 | held |
| `operations.py` | 13031 | prefixes, orders and a restore | 4 | 1,111 | 892 | held |
| `region_record.py` | 13013 | three regions | 5 | 1,512 | 5,873 | held |

The publishes of `heavy.py` are those of its thin clients. `simulate --trial map` also passed on 7dfedfa5, with 150 seeds from 1300100 and 100 from 1300300.

## What failed

- The first try of seed 13002 ran out of time. The recorder waited for a local read of busy keys, which the manual says is refused under sums. It now takes any answer as a sign that a replica is ready.
- In the first two tries, local reads under sums lacked calls that earlier answers had shown in other keys. docs/library.md allows that, but P2 did not say so. It is now an edge in docs/promises.md, and the check of such reads goes key by key. Those two records name no keys, so they could not be checked again in that way. No other read in them fell.
- On the map, lost and paused cores hid no flood. Cuts, one-way loss, and killed or paused replicas hid 213, each reported or at a replica that was still catching up.
- After two cores were lost in turn, bans outlasted their linger by about 3 s.

## What this does not show

- No counter tells that a reader took a taker's turn, that a call left early, or that a rollup was folded or skipped. The loads and pauses were chosen to cause each.
- The recorded map declares routers, so its replicas leave a stand-in after 2.5 s. Its floods come through six ingresses at most, so none is made of light records. Nothing on real processes tried the 750 ms, or such floods.
