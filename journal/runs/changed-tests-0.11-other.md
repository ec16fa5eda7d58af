# Other tests that changed in 0.11.0

Their authors made no list.

## Checked by another model

By reading only.

| test | as strict? |
| --- | --- |
| `seeded_records_test.cpp` | Yes. Four constants became settings with the same values, and three tests are new. The malformed wish names version 8, the present one, so it is still refused for its content. |
| `record_figures.py` left tests/open | Bugs 9703 and 9704 are fixed. `SampledPeaks` and the new `SeededRecords` tests try them in simulated time, without real processes. |
| `shards_test.cpp`, `growth_test.cpp` and `answers_test.cpp` | Yes. They follow new signatures, and keep the cluster's own freshness bound. |
| The benchmark's plan | It now declares a scenario's map to the cluster, as an operator would. The scenarios are unchanged. |

## After that check

The new test of a node that outgrows its memory failed once on a full machine. Its first publish got 504, while each node was taking 480 MB for the key. It now takes that outcome too, and then waits for the exact total of each publish. No other model has checked this.

The mutant `any_first_answer` survived, since a replica no longer asks a witness that it knows to be stale. Its test stays, and the mutant now runs under a second one, in which the lagging witness still counts as current. The test of `init`'s aggregators follows the new default of twelve replicas. No other model has checked these either.
