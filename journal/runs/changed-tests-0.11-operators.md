# Tests of reports that changed

| test | change |
| --- | --- |
| `test_metrics_pass_promtool_and_hold_all_that_the_example_rules_use` | Its cluster has no regions, so it no longer looks for the three metrics that only regions have. `tests/hosts/regions.py` demands those. |

## Checked by another model

By reading only.

| test | as strict? |
| --- | --- |
| The test of metrics | Yes. It still demands every metric that it did. `regions.py` looks for all three new ones, one of them by way of the dashboard. |
| Not listed: three tests of test_sizing.py | Yes. They pass `--host-datagrams 130000`, which was the default, and demand the same plans. The default is now 2,000,000, which comes from arithmetic and not from a measurement. |
