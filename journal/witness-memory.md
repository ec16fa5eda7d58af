# A witness that cannot trim, cannot keep up, or has lost its files

## The problems

| seen | cause |
| --- | --- |
| Witness 0 restarted while it could not reach witness 1. At 10 MB/s it had 1,573 MiB after 160 s, and a folder as large. | Only a witness that has recovered trims or makes checkpoints. Past its limit it refused the multicast, but took every repair from another witness, and so fetched the whole stream that way. |
| Seed 40012272 on ec3b2a7: a witness kept 41 MB in the calm, where its limit was 16. | The same gap. One of 300 streams had a hole whose bodies were gone, and no snapshot arrived in 4 s. A trim needs the whole vector, so the repairs of the other 299 piled up. |
| Seed 40089591: a replica kept 18 MB, where its limit was 8. | It installed the image of a witness that had not trimmed for a while. It pinned every body in it, even those that it knew were saved, and still held everything for the sake of that image. |
| Behind a policed link a witness grew from 62 to 187 MiB. | See below. |
| Behind a path that drops datagrams over 1,300 bytes, a witness kept nothing and reported nothing. | It reported only full buffers, and nothing arrived to fill them. |
| Folders were emptied under running witnesses, and a restart gave a fresh zero. | Writing and syncing a deleted file succeeds. |

## Taking only what helps

| option | why not |
| --- | --- |
| Trim and checkpoint during recovery. | A checkpoint makes an emptied folder look whole before it is. |
| Trim stream by stream. | Two witnesses could each drop what the other lacks (`NO_COVERING` in the model). |
| Take nothing past the limit. | The witness could never reach the vector that lets it trim. |
| **Past the limit, take and ask for only what a present goal needs.** | Chosen. A goal is one vector of another witness, so it is finite. |

A recovering witness that does not hear both others counts as past its limit as soon as its ring is full. It also logs no updates, because the checkpoint that ends its recovery holds them all.
The goal of a recovery was replaced every 300 ms, which a witness that lags by more could never reach. Each replacement now gets twice the time.

Each seed was replayed on its own commit with only its fix added, and passed. The first guess for the second seed was that the limit for an awaited image is checked too seldom. Printing each pinned body
showed numbers ahead of the stream, which only an image brings.

## The policed link

With all three witnesses policed for 70 s, six replicas and a spray, none grew past 64 MiB, because the windows shrink. With only one policed, the other two set the pace. It then grew by 1 MiB a second
in early updates, installed none of the 310 images that were made for it in 46 s, and kept the memory after it had given the holes up. Its ring had 32 MiB, so it may hold 64 MiB of early updates and 64 MiB of
pinned ones. Those and the 62 at rest make 190, which fits the 187. That figure itself was not reproduced. The second limit could be passed as described above, and no longer can.
Once snapshots were paced, the same run installed three of four images, and stayed at 74 MiB or less.

## Naming a lag

A witness already compares its disk with the others' every 20 ms in order to trim. It now reports a vector that it has not reached in two seconds. That alone missed a witness which kept level through
snapshots, whose pages are small enough for the bad path, so needing one is reported too.

## Vanished files

After every write, and every 100 ms when idle, the log's thread checks that each file is still at its path and no shorter. If one is not, the write does not count, and the witness is silent until it has a new checkpoint.
Treating it as a failed disk would have been less code. But when all three folders go, the witnesses' memory is the last copy, and exiting would lose it. Bytes that change in place are still found only at the next start.
