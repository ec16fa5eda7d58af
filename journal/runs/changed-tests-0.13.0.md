# The tests that 0.13.0 changed

A model that wrote none of these changes reviewed them. It only read, and ran nothing.

| change | verdict |
| --- | --- |
| 80f49640 repeats a refused publish. | **Slightly looser.** The old test asked more than is promised, since overload may refuse a publish. Exit codes and exact totals are still checked. But `eventually` also retries a broken connection, whose outcome is unknown, and that used to fail. Retry only a 503. Needless refusals can now hide for 60 s. |
| `site_record.py` trickles to a tracked host. | The same assertions on an **easier workload**. That is justified, since an input with no tracked traffic is reported as failing, and so holds a ban. The manual's section on a ban's end should name that case. |
| `upgrade.py` publishes side by side, and retries a 503. | As strict on totals, since an unknown outcome still fails. **Looser** on refusals, which the manual allows. |
| `faults.py` and `detection_faults.py` wait for `/healthz` in one fault. | As strict. The flood comes no later. |

## Two fixes

**cab79163, on a lack of memory.**

- The new messages for the HTTP server and for threads both contain "has run out of memory", which is all that the test seeks. So the unchanged test is **looser**: a refused TLS setting would satisfy it.
- The handler knows only `bad_alloc`. If a thread other than the main one cannot start another, and does not catch that, the node still aborts.
- `run_node` blames threads for any `system_error` with `EAGAIN`.

**dcad7620, on slots.** It does no harm, but its bound uses `topics()`, and a switch admits `all_topics()`. Only unused protocol topics leave room for the catch-all ones. Use `all_topics()`.

After this review, the repeated publish was made to retry only a 503, and the slots to reserve for all topics. The rest stands.
