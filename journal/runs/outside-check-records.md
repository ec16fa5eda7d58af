# An outside check of the records of attacks

A model that did not write them ran each case on real processes, on the new code and on 0.9.2. Each ran once on four busy cores, unless it says otherwise.

| case | new | 0.9.2 |
| --- | --- | --- |
| A burst of 20 ms beside a neighbour at 0.9 of the limit | Named the neighbour ([9701](../bugs/9701-short-burst-names-neighbour.md)) | The same |
| 2,000 host floods: records | 4,540 and 2,882 ([9704](../bugs/9704-crowd-of-floods-has-extra-records.md)) | 2,000 |
| The same: an actor's peak memory | 294 to 336 MiB | 188 to 244 MiB |
| The same: bans in the log | All, the last after 16 s. In the second run, beside two other clusters, none within 25 s, and `status` called them overdue. | All, the last after 15 s |
| The steps of 8202 | 14 records, with peaks within 0.2% | 14 records, within 4% |
| The steps of 8203, three times | Peaks 20% low ([9703](../bugs/9703-sampled-pulses-have-low-peak.md)) | Within 3% |
| Floods of 8 s at 1.5, 2.5 and 10 times the limit, sampled at random at one in 2,000 | None for the first, and one each with peaks 4% and 1% high | None for the first, and 38% and 19% high |
| An ingress or an actor is killed mid-flood | One whole record, which names the missing ingress | One whole record |
| The switch restarts mid-flood | One whole record | The same |
| An ingress is told to stop while an actor is frozen | It exits after 2.3 s, since a call may take 3 s | 0.09 s |

Not tried: more than four ingresses, flow records, an ingress or actor that comes back mid-flood, real distance, and the page.
