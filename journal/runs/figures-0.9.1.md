# What the fixes of 0.9.1 cost

`tallycast bench scenarios/kestrel.toml` ran six times on a virtual machine with 32 AMD EPYC cores and no other work. Release 0.9.0 (60e25d1a) and 2240e1d8 took turns, beginning with 0.9.0.
The fixes after 2240e1d8 were not timed.

| | 0.9.0 | 2240e1d8 |
| --- | --- | --- |
| Flag p99, ms | 88.3, 19.7, 19.9 | 20.1, 20.1, 19.7 |
| Worst flag, ms | 205, 21, 21 | 22, 21, 30 |
| Million entries saved a second | 37.6, 40.1, 40.1 | 40.1, 40.1, 40.1 |
| Acknowledgment p99, ms | 1,590, 21, 30 | 30, 21, 21 |
| Apply p99, ms | 1,607, 13, 17 | 22, 15, 13 |
| Fresh share | 0.2616, 0.9991, 0.9988 | 0.9983, 0.9989, 0.9992 |
| Read p99, ms | 5,225, 10.4, 11.5 | 13.9, 12.3, 10.2 |
| A replica's MiB | 177, 118, 118 | 119, 119, 119 |
| Cores of the whole cluster | 31.3, 23.2, 23.6 | 24.7, 24.0, 23.3 |
| Seconds that the machine waited for its host | 63, 0.7, 0.7 | 2.2, 0.7, 0.4 |

No run had a wrong total, a false fresh answer, a false flag or a missed flood. Every run missed at least one target.

The host was busy during the first run of 0.9.0, so that one says nothing about the fixes. Against the other two, they cost about 1 MiB at each replica, and perhaps half a core in all, which is within the spread of the runs.
