# The timed runs of 0.9.0

Commit 155af1dd and release 0.8.0 (62889e93) ran `kestrel` by turns on one 32-core machine. Its host was busy in the first pair, and busier for 0.8.0 in each, so we claim no gain.

| `kestrel` | target | 0.9.0 | 0.8.0 |
| --- | --- | --- | --- |
| Flag p99, ms | 20 | **26.2, 20.1, 20.1** | **31.7, 21.2, 20.3** |
| Worst flag, ms | 50 | 34, 22, 22 | 36, 24, 22 |
| Acknowledgment p99, ms | None | 41, 30, 21 | 70, 30, 30 |
| Apply p99, ms | 20 | **38**, 18, 15 | **72, 27**, 19 |
| Fresh share | 0.999 | **0.970, 0.9981, 0.9986** | **0.929, 0.9960, 0.9987** |
| Read p99, ms | 10 | **74, 13.0, 11.1** | **218, 19.1, 13.2** |
| Cores of the whole cluster | Twice the skeleton's | **26.5, 24.0, 23.6** | **27.3, 24.3, 24.4** |

Both saved 40.1 million entries a second, with no wrong answer and no missed flood. [Release 0.6.1](figures-0.8.0.md) (644b0d9) saved 8.1 to 10.9 million on 29 cores. We did not time 29ca090 again; [the figures of 0.2.0](figures-0.2.0.md) are of its design.
