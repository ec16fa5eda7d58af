# Tests that changed with the cost of carpets

| test | change | reason |
| --- | --- | --- |
| All of `alert_book_test.cpp` | They drive a `Detector` and not an `AlertBook`, and demand the same. | Alerts now start outside the book. |
| `KnownIssues.HugeCountsOfAnotherVariableHideNoFlood` | It is `Crowding.HugeCountsOfAnotherVariableHideNoFlood`, and must pass. | The bug is fixed. |
| The mutants `old_rates_flag` and `backlog_is_metered` | They make the same edit in `flags.cpp`. | The line has moved. |

## Checked by another model

By reading only.

| test | as strict? |
| --- | --- |
| `alert_book_test.cpp` | Yes. The test of a full list now also demands exactly one ended alert. |
| `HugeCountsOfAnotherVariableHideNoFlood` | Stricter. The script is the same. |
| The two mutants | Yes. |
