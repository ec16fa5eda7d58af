# 20604. Refilling one witness makes the other two run out of memory, and saving stops

Status: fixed

## Found by

A model as tester, in [the outside check of the core](../runs/outside-check-core-0.14.0.md), on release 0.13.0. Its kind is "hang (crash)". It needs a limit on memory, very large totals, a restart of the witnesses and one lost folder.

## How it shows

docs/operations.md says that a witness with an empty folder catches up from the others. docs/library.md says that a variable is refused if a node lacks its memory.

Limit each witness to 1 GiB of data. Grow a variable for as long as that is accepted, which is to 11 million keys, and give each key about 2^61 bytes. Restart all three witnesses. As soon as they are ready, start witness 0 again with an empty folder.

Witnesses 1 and 2 both exit, so nothing is saved. It showed in 3 of 3 runs. Whether the cluster comes back when they are started again was not tried.
With counts at only the last keys, the refill works. It also worked once with 10^13 bytes at each key, and twice with no restart before it.

## Cause

It was read in the code, and the share of each part was not measured. As in [20602](20602-full-variable-has-no-backup.md), `key_room` allows nothing for images, which here take about 15 bytes a key.
`SnapshotServer` still keeps the image of the last checkpoint when it builds another for the empty witness, and that one's buffer grows by doubling.
A failed allocation stops the whole witness, though it could have refused the snapshot. The empty witness then asks the other, which ends in the same way.

## Fix

Images no longer grow by doubling, and the room for keys allows for three of them, as in [20602](20602-full-variable-has-no-backup.md). A node makes another image for a client only if that keeps it within two images of all the keys that it has room for. Otherwise it says that it has none to give, until an old one has gone.

## Test

`test_the_most_keys_that_are_accepted_can_all_be_counted_backed_up_and_passed_on` in tests/cluster/test_added_variables_slow.py.
`MakesASecondImageOnlyIfItHasTheMemory` in tests/unit/sync/snapshots_test.cpp.
