# 812. `renumber` with an old change file forgets a total

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A prefix was retired, added again and counted for. With the change file from in between, `renumber` forgot it and its total.

## Cause

Only changes that take a spare key left a record in the cluster.

## Fix

A replica marks each such return in `key-claims`, as a bid for no prefix, before its reload succeeds. Where a retired prefix has a total,
`renumber` refuses if the cluster has more marks than the file has returns. With as many returns as spare keys it cannot tell, and refuses
unless given `--trust-change-file`.

A cluster with no spare keys has no records. There `renumber` keeps the retired prefixes, still retired and with their totals, and says so. Adding one again resumes its total.

## Test

`test_renumbering_refuses_a_change_file_that_lacks_the_return_of_a_prefix` and `test_renumbering_with_no_spare_keys_keeps_the_total_of_a_prefix_whose_return_the_file_lacks` in `tests/cluster/test_keys.py`.

## Cost

Adding a retired prefix again needs a shard that is saving, as other additions do. No format changes.
With no spare keys, retired prefixes keep their keys through a renumbering, unless it is given `--trust-change-file`.

## Tried

A count of changes in the cluster needs a new variable, which changes the layout of every stored folder, and counters cannot hold a maximum.
Refusing to add a retired prefix again in a cluster with no spare keys broke plain use.
