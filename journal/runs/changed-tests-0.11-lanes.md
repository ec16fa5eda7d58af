# Tests that changed with the regional ways

| test | change | reason |
| --- | --- | --- |
| `KnownIssues.AFloodIsFlaggedWhileEachAggregatorIsCutFromAnotherPairOfSwitches` | It is in `OtherPaths`, demands the flag at every replica, and also runs with four switches. It no longer demands `silent_ingress`. | It was an expected failure of bug 6982. No ingress is silent now. |
| The mutants `lone_meter_halved`, `eras_spread_by_beats` and `signal_needs_an_answer` | They make the same fault by another edit, against the same tests. | Their lines were rewritten. |
| Other mutants of `fast/lane/link.cpp` | They name `ways.cpp` or `node_time.cpp`. | The file was split. |
| Scenarios with a map, in the simulator | All hosts are synchronised, within the scenario's `clock_offset_ms`. | The benchmark does the same, and a cluster with regions requires it. |

## Checked by another model

By reading only.

| test | as strict? |
| --- | --- |
| The aggregators that are cut from switches | Stricter. It demanded `silent_ingress` only as the report of a miss, and now allows no miss. |
| The mutants | Yes. Each names the same test and promise. |
| Scenarios with a map | No. Hosts with unsynchronised clocks are no longer tried on these maps, since regions do not support them. |
