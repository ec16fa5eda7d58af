# 1123. A restore leaves a newer change file on the hosts, and the next addition stops every replica

Status: fixed

## Found by

The outside check of the operator's tools on 0.5.0, run by a model.

## How it showed

The backup had no change file, so the hosts kept theirs. The next `prefixes add` took a key that was in use, and copying its file out destroyed the only one that the cluster accepted. `renumber --trust-change-file` then gave the new prefix the other's total.

## Cause

A cluster had no change file until its first change. `prefixes` did not ask what the replicas had loaded, and a trusted file overruled the claims.

## Fix

`init` and `renumber` write an empty change file. `prefixes add` and `retire` change nothing while a ready replica has loaded changes that the file lacks.
`renumber` moves no total whose key was claimed for another prefix, and names each prefix that therefore starts from zero.

## Test

`test_an_old_copy_of_the_change_file_takes_no_change`, `test_a_new_numbering_has_a_change_file_for_a_backup_to_hold` and `test_renumbering_refuses_a_change_file_or_rules_that_do_not_fit` in `tests/cluster/test_keys.py`. The finder's script passes.

## Cost

`prefixes` waits up to a second more if a replica's host does not answer. A key whose record release 0.4.0 or earlier has spoilt (bug 148) starts from zero too, since its claims look the same.
