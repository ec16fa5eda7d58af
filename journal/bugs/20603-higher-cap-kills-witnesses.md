# 20603. Under a cap of 2.5 GiB, one count to an accepted variable stops the witnesses, though 1.5 GiB is enough

Status: fixed

## Found by

A model as tester, in [the outside check of the core](../runs/outside-check-core-0.14.0.md), on release 0.13.0. Its kind is "hang (crash)", and it needs plain use, where memory has a limit.

## How it shows

docs/library.md says that a growth is refused if a node is known to lack the memory. That was the fix of [4107](4107-growth-kills-every-witness.md), which this brings back.

Limit each witness to 2.5 GiB of data, as `LimitDATA` or `ulimit -d` does. Run `variables add big --keys 20000000`, which succeeds, and publish one count to its last key.

Two witnesses exit with "This node has run out of memory", and the cluster does not come back when they are started again. Every publish gets 503, and a variable cannot shrink. It showed in 2 of 2 runs, and witnesses also exited in two with 2.75 GiB and 42 million keys.
With the lower limit of 1.5 GiB the same steps work.

No variable has to grow. In a cluster with an aggregator and 2 million keys, one to three witnesses exited as they started under 2.44 or 2.5 GiB, in 3 of 3 runs. Under 1 GiB they ran, and used about 560 MiB.

## Cause

It was read in the code, and `pmap` shows the mapping. `real_time_heap::Membership` maps a writable region of 2 GiB, of which a witness used under 1 MiB. A limit on data or on addresses counts all of it.
Under a limit of about 2 GiB the mapping fails, and the node does without it. Above that it succeeds, and leaves only the rest. `key_room` in src/runtime/threads/driver.cpp still counts on the whole limit.

Packaged replicas, switches and aggregators map the same region. They were not tried under such a limit.

## Fix

Under a limit on data or addresses, the region takes at most a 32nd of it, and a node's room for keys leaves that part out. Real-time threads use the ordinary heap once the region is full, as they did before.
The first script now passes because its variable is refused, by the figures of [20602](20602-full-variable-has-no-backup.md). So the test looks at the mapping itself.

## Test

`test_a_limit_on_data_that_could_hold_the_whole_real_time_heap_is_not_spent_on_it` in tests/cluster/test_added_variables_slow.py.
