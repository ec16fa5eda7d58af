# 88. Two routers pass for one, and loopback is mixed with other hosts

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

Two routers with one agent address gave millions of missed samples, and the death of one went unseen. A cluster file that mixed `localhost` with remote hosts was called valid.

## Cause

Exporters were told apart by their agent address alone, and nothing checked that nodes could reach each other's addresses.

## Fix

Exporters are told apart by their source address too. A file that mixes loopback with other addresses is refused. See [counting-once](../counting-once.md).

## Test

- `SflowExport.TellsApartTwoRoutersThatWriteOneAgentAddress` in `tests/unit/ingest/sflow_test.cpp`
- `test_hosts_that_mix_loopback_with_others_are_refused` in `tests/cluster/test_sflow.py`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. All four scripts passed.

## Cost

None was recorded.
