# 20602. Once an accepted variable's keys have counts, the witnesses lack the memory for a backup

Status: fixed

## Found by

A model as tester, in [the outside check of the core](../runs/outside-check-core-0.14.0.md), on release 0.13.0. Its kind is "promise", and it needs plain use, where memory has a limit.

## How it shows

docs/library.md says that a key takes up to 112 bytes at a witness, and that a growth is refused if a node lacks that memory. The figure is meant to include the copies for a backup.

Limit each witness to 1 GiB of data. Grow a variable for as long as that is accepted, which is to 11 million keys, and give every key a count.
`backup` then fails with "no node can give the totals", and `std::bad_alloc` from each of the three witnesses. It showed in 4 of 4 runs, and once more with an aggregator and 4.7 million keys. The witnesses go on saving. With counts at only the last keys, the backup works.

The same shortage can end witnesses, as in [20604](20604-refill-ends-other-witnesses.md). These two further cases have no script:

- Each witness had 2 GiB and `witness_retain_bytes` of 16 MiB, and 32 million keys were accepted. An embedded replica added a count to each in rising order, as fast as it could. Witness 0 exited for lack of memory, in 2 of 2 runs.
  In the run where it was started again, witness 1 then exited too. Over HTTP, with the last key first and about half of the pace, no witness exited in one run.
- With an aggregator, no limit and counts at all of 2^26 keys, the witnesses grew from 103 bytes a key to between 116 and 147 while one replica restarted, in one run.

Under a control group's limit the kernel would end the witness in place of the failed allocation, and `backup` asks the three in turn. That was not tried.

## Cause

It was read in the code. `key_room` in src/runtime/threads/driver.cpp allows 48 bytes for a key, or 112 with aggregators. Those [were measured](../followed-variables.md#memory) with one count in the whole variable, so images and entries took no room.

With counts everywhere, `try_to_copy` and `cut_of` in src/runtime/api/holding.cpp hold the image, two copies of it, 16 bytes of totals for each key, and a vector of 24-byte entries that grows by doubling.
A checkpoint or snapshot also needs an image, and several may be kept. `CapturedRows` reserves room for only the cluster file's keys, so an image of added keys grows by doubling too.

## Fix

A backup no longer copies the image to read it, nor lists all entries, and each of its large buffers is made at its full size. So is an image, at 17 bytes for each key, added ones included.

The estimate was wrong too. It now counts 30 bytes for the totals, 51 for three images and 33 for the two copies that a backup still needs. That was rounded to the 112 that the manual already gave, and is 176 with aggregators. These are sums from the code, and were not measured one by one.

The cost is that a witness with 1 GiB accepts 4.6 million keys in place of 11 million. The first script passes with those, and was not run with the smaller copies alone. Its two further cases were not tried again.

## Test

`test_the_most_keys_that_are_accepted_can_all_be_counted_backed_up_and_passed_on` in tests/cluster/test_added_variables_slow.py.
