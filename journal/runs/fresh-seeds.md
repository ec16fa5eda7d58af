# Fresh seeds on the way to 0.4.0

These ran on several commits while the two lanes were being built. A seed replays only on its own commit.

| commit | seeds, from | run | failed |
| --- | --- | --- | --- |
| c7e535f | 20,000,000 | 20,000 | Only P8 and P9. The allowance had gone, and the fast lane had not yet come. |
| d3c2776 | 20,020,000, without overloads | 40,000 | Only P8, at the same stage. |
| 3ba77a0 | 20,060,000 | 15,000 | 25 or more |
| ca87eec | 20,200,000 | 36,300 | 38 |
| b8b5908 | 20,300,000, without overloads | 38,000 | None |
| fe9f8ea | 20,400,000 | 16,400 | 5 |

None ended with a witness that was not ready or a node on another identity. On 0.3.0, one seed in 6,000 did.

| seeds | failure | what is known |
| --- | --- | --- |
| 20060876, 20061302, 20061657, 20063253 | P8 | A meter had placed an ingress 12 to 16 ms wrong, and corrected that at one part in 50. Fixed. |
| 35 on ca87eec, such as 20067850 on the commit before | A node sends more in trouble than in health. | At witnesses the receipts grew, up to double. Detours then stopped copying them, and no witness failed on fe9f8ea. |
| 20213148 | Stale for 100 ms after a leaf went mute. | The replica left its holes to a neighbour that had already called them gone, until the witnesses had dropped them too. Fixed, with a script. |
| 20213327 | P4: a publisher that holds counts back is not named. | The answer was right: the last update in each shard held nothing back. The two shards' frames left at different ticks, and the checker waits for a moment when both are empty. 20062576 also has shards, and was not traced. Open. |
| 20220544 | Stale, or unacknowledged, after an overload. | A rollup comes at 7.5 MB/s to a simulated replica that gets through 9.6 MB/s. Its pace does not follow the receiver. Open. |
| 20063867, 20071913, 20073829, 20060916 | A replica is stale. | Not traced. The first and last have hundreds of replicas. The kind did not recur after 3ba77a0. |
| 20404825, 20410253 | No acknowledgment for 100 ms after a leaf is lost. | Both have shards and aggregators. In the second, receipts came through the other leaf within 60 ms, perhaps for only one shard. Open. |
| 20404832 | P9: a late flag is not reported, with 200 replicas and slow disks. | Not traced. Open. |
| 20404026, 20412697 | A replica sends more in trouble than in health. | Rollup pages served to peers in an outage, and repair requests under a throttle. Open. |
