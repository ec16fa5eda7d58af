# 1293. Clients' connections locked the actors out of an ingress

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

With 1,024 idle clients at a replica, a flood there was flagged and not banned. A publish on a further connection got 503, with no
`publishes_refused`.

## Cause

Signed calls shared the clients' places. The refusal came before the handler that notes refused publishes.

## Fix

Signed calls have half as many places again, of their own. The server tells a route when it has turned a caller away, and that of publishes notes it
like any other 503.

## Test

`test_clients_that_take_every_connection_lock_no_node_out_and_refused_publishes_show`. The script that first showed it passes.

## Cost

Up to 512 more threads and sockets, which the existing limits on both leave room for.
