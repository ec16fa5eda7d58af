# CI in rounds

**Problem.** Five stages in turn took 27 minutes on 32 cores. And CI always had the public data beside it, so nobody saw that `./dev test`
failed without it: given no rows, pytest called the function that names them on a placeholder.

These are from a machine that was busy with other work, so they are rough.

| work | cost |
| --- | --- |
| clang-tidy | 13 s of CPU a file over 26 files, so about 80 minutes for all 363 |
| A release build | 12 minutes of CPU |
| The simulator's tests | 216 s of CPU |
| The cluster tests, without public data | 430 s one after another, at 0.7 cores on average |

So the time is of two kinds: computing, which can fill the machine, and waiting on clusters, which leaves it idle but must not be starved.

| option | why not |
| --- | --- |
| Start all five stages at once | The compilers would starve the cluster tests of whichever build finished first. |
| Run lint at idle priority beside the cluster tests | It would still share caches and sibling threads with tests that play floods in real time. Not measured. |
| One ctest over all three builds | Their tests have the same names. |

The script therefore runs all the computing together, then the cluster tests of the three builds together, then the few that need the
machine alone. `RUN_SERIAL` holds only within one ctest, so those carry a label. Of the capture tests only one needs that, so it is now
an entry of its own. The thread sanitizer compiles 306 files where the address sanitizer compiles 376.

The plain tests run in a copy of the tracked files. A switch that hid the data would have proved only that the switch works.

The first build's `memcpy` warning came from link-time optimization. Appending with `insert` gave seven or more warnings in its place, and
taking the offset before `resize` gave none.

## One build's clusters at a time

For 0.5.0 the three builds' cluster tests ran together once more, beside other work, at a load of 130 to 210. These failed:

| test | what happened | change |
| --- | --- | --- |
| sFlow with an uptime in whole seconds, under a sanitizer | Its own sender was starved, which such an uptime cannot show, and the catching up raised an alert. | It runs alone. The gap is listed in the manual. |
| Flowspec rules against real routers, under the thread sanitizer | The routes were not all there. In three more tries two failed, and in the third a replica did not answer over HTTP during the 6 s of flood. | It runs alone. |
| A shard that is down | `status` had no problem yet when the first call was refused. | It waits for the problem. |

The builds now take turns, which adds about 15 minutes. The same run found a data race between a reader and the first thread, five compiler warnings, and a trigger file linted as a script.

## A third of the cores for each build was too little

By 0.9.0 a whole run took 58 minutes, and three releases in a row had no clean one beforehand. While the builds took turns, eight tests at a time left most cores idle.

| option | result |
| --- | --- |
| All three builds on all cores | This had failed for 0.5.0, as above. |
| A third of the cores for each, with a test for every two cores | Built, and taken out. It kept the machine about 85% busy, and within four minutes a stall had failed `cluster.blindness`. A slip first put all three builds on one third, where eight recorded runs failed at a load of 700; those were not traced. |
| Start the longest tests first, and give each recorded run two places | Chosen. Its gain was not measured. |
| Lint at idle priority beside the cluster tests | Not tried, for the same reason as before. |
| Skip clang-tidy where the tool, checks, flags and every included file are unchanged | Chosen. It helps only a second run on one machine. One small file took 12 s, and then 3 s, with the other linters included. |

We had guessed that the cluster tests were most of the time. But on a busy machine, clang-tidy had done only about a quarter of its 688 files after 17 minutes, and the release program alone takes 50 minutes of CPU to build.

On their thirds, four files failed under the thread sanitizer: `history.sums`, `cluster.actors`, `cluster.evidence` and `cluster.blindness`. In a repeat of the actors' failure, nodes stood still for over a second, where a takeover needs half of one.
`test_a_silent_ingress_weakens_detection_at_the_others` also had a race of its own. It took the first report of any silent ingress for that of the replica which it had killed. It now waits for that replica's name, and keeps every assertion. Another model read the change, and found it as strict.
Why a healthy replica was called silent for a moment in that test was not traced; a stall is the likely cause.
A second race remained: the test waited for one answer, and asserted on the next, which a stall in between turned to blindness. A pause of 1.5 s put in at that point failed one of its two cases. It now asserts the same things of the answer that it waited for, and passed both cases with the pause.
Three copies of `test_blindness.py` and `test_evidence.py` shared four cores at a load of 120 to 180, and all 84 tests passed. The tests of evidence play floods in real time, and a stall of seconds can still fail them.

## A newer clang-tidy

Release 0.9.1's run took 57 minutes. Two ways to shorten the computing were measured on a busy machine.

| way | result |
| --- | --- |
| clang-tidy 22, which leaves the system's headers out of its matching | Chosen. Three files took 12, 11 and 17 s of CPU, against 36, 41 and 66 with version 19. The earlier checks stay on, and nine new ones that had findings are off. |
| Precompiled standard headers | Not taken. Four files saved 0 to 13% with GCC, and 12 to 36% with Clang's sanitizers. |

Lowering the priority of builds did not protect a run beside them, because the kernel shares the cores by session first.

## The three builds side by side

The builds' cluster tests now share the machine, each with a few places. Tests that need idle cores have the label `alone`, and run afterwards.

| places under the thread sanitizer, under the address sanitizer, and in the release build | result |
| --- | --- |
| 5, 4 and 4 | Two whole runs took 44 and 47 minutes, with a warm compiler cache and other work beside them. In the first, `history.sums` starved, and it now runs alone under the sanitizers. In the second, one test found [a real race](bugs/7090-first-starter-keeps-revoked-token.md), and the test below failed. |
| 4, 3 and 3 | Chosen, since a failure by chance costs more than the minutes that it adds. A whole run passed in 43 minutes, with warm caches. |

`test_an_outage_gives_504_then_503_and_starves_no_other_call` failed once under the address sanitizer, because all of its publishes had ended before its reads. The cause was not found.
The first guess was that the replica refuses calls 100 ms after the switches stop, but the test passed with half a second's delay there. The second was that it was still accepting the test's 200 idle connections. That took up to 0.33 s on busy cores, yet seven runs of the old test passed on such cores.
A stalled disk would also explain it. The test now waits for a fresh answer before it pauses the switches, which rules out both of those beforehand, and keeps every assertion.

## Folders as one, and fewer clusters under the sanitizers

Release 0.9.2's run took 43 minutes, and its program 67 minutes of CPU to build, with the installing of packages.

| change | result |
| --- | --- |
| Compile each folder as one | Chosen. The program takes 23 minutes of CPU. About 25 names had to differ within their folders, and GCC 12 gave five false warnings. Files for other instruction sets stay apart. The mutants need an object for each file, and so have a library of their own. |
| Compile the tests at `-O1` | Chosen, and not measured apart. It brought two more false warnings. |
| Run only a chosen set of cluster files under the sanitizers | Chosen. Their stage still takes about 11 minutes, much of it in unit tests that only compute. |
| Run the linter and the simulator at idle priority beside the release's clusters | Chosen. Those clusters took 9 minutes at nine places. |
| Run all three builds' clusters beside that work | Failed. A script of an open bug ran a benchmark at a high priority, which starved a recorded run and the upgrade. Those scripts now run beside the builds, and the sanitizers' clusters have the machine. |
| Give the idle work a session of its own | Taken out. Idle priority yields at once only within a session, and the tests share the script's. |
| Run the tests that need idle cores four at a time | Chosen. They take 2 minutes. |

With warm caches, the stages before the last took 16 minutes. No run from cold caches was timed to its end. The simulator under the address sanitizer is the longest part of the last stage.
