# 1273. Publishes that waited piled up, though each gave its age

Status: fixed

In 0.7.0, [stated intervals](../intervals.md) ended what was left, as `test_nor_do_calls_that_the_network_has_held_up` can show. The rest of this file is from before that.

## Found by

The outside check of the record of requests, run by a model.

## How it showed

A client published 0.4 times the limit every 20 ms, with true ages. A pause of the replica for 60 to 200 ms raised an alert of 1.5 to 4 times the limit, in 9 runs of 9. After a pause of 3.5 s one host was banned.

## Cause

`age_ms` counted from when the replica handled the request, so all requests that had waited in its sockets were dated alike. Calls with no times did the same.

## Fix

The server asks the kernel how long ago the request's last byte came, and dates the call from then if that is over 10 ms.

A request that the network holds up is still dated late. An age cannot show that. It would take a time on a clock that the client and the replica share, which the API does not assume.

## Test

`test_calls_that_wait_out_a_pause_of_the_replica_do_not_pile_up` fails without the fix. `test_nor_do_calls_that_the_network_has_held_up` is expected to fail. The finder's script passes.

## Cost

Each request makes one more system call.
