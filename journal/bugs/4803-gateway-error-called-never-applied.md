# 4803. Behind a gateway, a saved publish is called "never applied", so the advised retry doubles it

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/gateway_error_called_never_applied.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Put a gateway before the replica. It passes a publish on, loses the answer, and gives its own 502 or 503 with the body `{"error": "..."}`.

Expected exit 3 and `UnknownOutcome`, as come when the body is HTML. Got exit 1 from `variables publish` for the 502, and `Unavailable` from Python for the 503. Both publishes were in the totals.

## Cause

Read in the code. `exit_status_of` (src/cli/variables.cpp) calls every JSON error but 504 final, even 500 and 502. `Client._call` (python/tallycast/__init__.py) takes any JSON 503 for the replica's own. The fix of bug 1253 covers only bodies that are not JSON. By the code, a JSON body with no `error` raises a bare `KeyError` in Python, which also ends `follow`.

## Fix

Every answer of a node has the header `Tallycast-Answer`. The commands, the Python module and the page take an error without it as no answer, so a call that changes something has an unknown outcome. The command also calls the replica's own 500 unknown.
A list of statuses would not do, since gateways also give 408 and 429 after they have passed a call on.

## Test

`test_a_publish_that_a_gateway_answers_for_has_an_unknown_outcome` in `tests/cluster/test_thin_clients.py` tries five statuses and three bodies. With the old program all 15 fail. The page's part has no test of its own.

## Cost

Each answer is 21 bytes longer. Behind a gateway that strips the header, every refusal of a change reads as unknown.
