# 5022. A cluster file with very many tokens takes quadratic time to read

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/many_tokens_stall_every_load.py`.
Its kind is "hang", and it needs plain use, at an unusual size.

## How it showed

Put 130,000 tokens into the cluster file, which stays under 15 MiB. Run `check`.

A result or a refusal within seconds. It had none after 30 s of processor time, in 2 of 2 runs. 20,000 tokens took 2 s. Each node reads the file in the same way at its start, and several times for each `apply`.

## Cause

Read in the code. `read_tokens` (config/tokens.cpp) compares each token with all earlier ones. `Tokens::find` also scans the list under a lock for each call.

## Fix

Tokens are checked against sets, and looked up in a map.

## Test

`RevokedTokens.AVeryLongListIsReadPromptly` in tests/unit/service/apply_test.cpp.

## Cost

None.
