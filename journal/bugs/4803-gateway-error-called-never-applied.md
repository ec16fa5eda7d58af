# 4803. Behind a gateway, a saved publish is called "never applied", so the advised retry doubles it

Status: open

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/gateway_error_called_never_applied.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Put a gateway before the replica. It passes a publish on, loses the answer, and gives its own 502 or 503 with the body `{"error": "..."}`.

Expected exit 3 and `UnknownOutcome`, as come when the body is HTML. Got exit 1 from `variables publish` for the 502, and `Unavailable` from Python for the 503. Both publishes were in the totals.

## Cause

Read in the code. `exit_status_of` (src/cli/variables.cpp) calls every JSON error but 504 final, even 500 and 502. `Client._call` (python/tallycast/__init__.py) takes any JSON 503 for the replica's own. The fix of bug 1253 covers only bodies that are not JSON. By the code, a JSON body with no `error` raises a bare `KeyError` in Python, which also ends `follow`.
