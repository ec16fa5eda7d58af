# 6047. Retiring an ingress while one shard is down drops its held counts

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

- **Kind:** loss. **Needs:** one fault.
- **Promise:** A retired replica saves its last counts and stops. `apply` refuses a change that a running node could not take.
- **Steps:** Kill two witnesses of shard 1. Send samples of 1000 packets for that shard to a replica. Retire it, and apply. Start the witnesses after 70 s.
- **Expected / got:** The total should be 1100, as it is with no retirement. `apply` exits with 0, and the fresh total is 100. The replica stops after 20 s, and logs that its last counts were not saved. They had not been acknowledged. It showed in 2 of 2 runs. An outage of about 15 s lost nothing. The control passes.

## Cause

`run_node` in src/detector/node/node_service.cpp gives a retirement the same limited wait as SIGTERM. `apply` needs only shard 0, and `try_out` does not ask whether the replica can save. This was read in the code.

## Fix

A retired replica waits for as long as it takes to save its counts. A signal or a restore ends that wait after 10 s. `apply` also refuses to retire a running replica that holds counts which it cannot save, since the guide's next step is to switch it off.

## Test

`test_a_retired_replica_keeps_its_counts_while_a_shard_is_down` in tests/cluster/test_retirement_slow.py.

## Cost

A replica that will never save again must be stopped by hand.
