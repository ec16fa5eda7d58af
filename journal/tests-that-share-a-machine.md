# Tests that share a machine

CI runs the cluster tests of three builds at once, five of each. To see what that can break, we ran about 35 clusters beside several
compilers on 32 cores, at a load average of 365. No sanitizer reported anything, but these tests failed:

| failure | cause | what changed |
| --- | --- | --- |
| Three tests of stored clusters found their ports taken. | A stored cluster has fixed ports, and another build was running the same one. Any stopped cluster can lose its ports likewise. | Each cluster test has its own network namespace, where that is permitted. Another loopback address would not have helped, since blocks of ports are held by number. |
| An address under the limit was banned for an exporter's batch. | Only the first 20 ms of a batch were dated from the pause before it. The rest proved a flood. We found this by reading the code, and a unit test now has such a batch. | A batch may take an eighth of its pause, up to 250 ms. The ban of a flood that follows a silence can be that much later. |
| Two short floods were not flagged, and a script was told 15,804 packets a second for 12,000. | Presumably late ticks. For the two floods, the replicas reported them. | These tests run alone, unchanged. |
| The two rate limiters of the example hardly overlapped. | One took almost four seconds longer to start. | The test runs alone, except within `install.fetch_content`. |
| Two actors each logged the same unban, 175 ms apart. | The cluster stalled for seconds at a time, so presumably neither heard the other in time. | Nothing. It is open. |

With CI's own 15 clusters, all three builds then passed in 254 s, at a load average of 40 to 67.

The first phase took 1,070 s on a busy machine. Its last 420 s were the simulator's tests under ASan, which need 3,300 s in all and ran
eight at a time. They now run on two thirds of the cores.

## A spray that seemed never to drain

`history.sums` twice failed under the thread sanitizer with "P6 carried forward": all three replicas were still named as holding counts back a minute after a spray.
We feared a backlog that never drains. It was the run's steady traffic, of 60,000 sFlow samples a second at each replica, which the starved input threads could not keep up with.
A replica that is over 300 ms behind on its inputs is named as a holder, as [the manual](../docs/internals/overload.md#held-counts) says.

- In the second failed run, 225 of the first 243 reads named holders, before the spray. The spray's totals did not change in the last 50 s of the wait. All five comparisons of the replicas, for which the traffic stops, agreed after 1 s.
- It failed again at the first try on 20 cores at a load of 40 to 90. Holders were named to the end, while `held_keys` was 0 at every replica.
- In a copy of the rig that stops the steady traffic 20 s into the wait, all three were still holders then, and none was 3.8 s later. That was one run, at a load of over 100.

These are the input threads in one short run of each build, at a load of over 100. The times are the kernel's, and the ranges are over three replicas.

| build | processor time for a sample, µs | so cores needed | ran, s | waited for a core, s | datagrams dropped |
| --- | --- | --- | --- | --- | --- |
| Thread sanitizer | 7.4 to 10.0 | 0.44 to 0.60 | 12 | 27 to 30 | 33,000 to 48,000 |
| Address sanitizer | 4.3 to 4.5 | 0.27 | 9 to 10 | 26 to 27 | 150 to 4,100 |
| None, at `-O1` | 1.9 | 0.11 | 1.3 | 5 | 0 |

Under a sanitizer the test now runs alone, with the same traffic, faults and limits. `PROCESSORS` would not do, since it holds back only the tests of the same build.

The run's check of the spray's total forgives every datagram that the kernel dropped, those of the steady traffic too. So in these starved runs it demanded nothing, and they do not show that no count was missing.
