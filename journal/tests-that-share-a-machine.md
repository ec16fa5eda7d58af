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
