# 4327. `join` gives a new host a `token_file` that has since been replaced

Status: fixed

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/join_hands_out_old_token.py`.
Its kind is "security", and it needs plain use.

## How it showed

In a cluster with a `token_file`, replace the token on every host and reload. Every node now refuses the old one. Join a host, and start its replica.

It should take the new token only. A publish with the old one got 200, and one with the new one 401. It showed in 2 of 2 runs.

## Cause

`HostFiles::add_to` (src/detector/node/apply/join_api.cpp) serves the settings with which the witness started.

## Fix

A node hands out the token of the settings that it runs by.

## Test

`test_join_hands_out_the_token_file_that_is_in_force` in tests/cluster/test_revoked_tokens.py.

## Cost

None.
