# 4314. `apply --prefixes` flags a customer who is over the limit neither before nor after the change

Status: open

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/leaving_customer_is_flagged.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

A prefix has 1 Mpps, in a group that allows 20 Mpps. The default is 30 kpps. One `apply --prefixes` takes it out of the group and the list, and adds 50,000 other prefixes.

There should be no alert. Replicas raised one for that prefix. It showed in 3 of 3 runs.

## Cause

`commit` in apply_api.cpp uses the new rules before it retires prefixes. That order suits added prefixes, but a prefix that is to go is judged by the default limit in between.

## Options so far

None has been built. Retiring first would have the old rules judge the traffic that falls to an enclosing prefix, and breaks the promised order. Putting the leaving prefixes on the `allow` list
would lift bans in narrower prefixes that stay. The likeliest is for the revision to list the leaving prefixes, whose keys then have no limit. That needs a new format, and an end in time,
since a command that dies between the two steps would otherwise leave them unwatched.
