# Tests of reports that changed

| test | change |
| --- | --- |
| `test_metrics_pass_promtool_and_hold_all_that_the_example_rules_use` | Its cluster has no regions, so it no longer looks for the three metrics that only regions have. `tests/hosts/regions.py` demands those. |
