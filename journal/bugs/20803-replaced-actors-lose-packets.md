# 20803. Replacing the actors one at a time loses the packets of every past attack

Status: fixed

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "loss", and it needs plain use.
docs/operations.md says that a node with an empty folder needs no backup, and catches up from the others. docs/detection.md says that each actor keeps the newest 512 MiB of packets.

## How it showed

The three actors got empty folders in turn. After each, `status` found nothing wrong, and ten more seconds passed.
`attacks` still listed every record, but `attacks --packets` exited with 1 and wrote no file. It showed in 3 of 3 runs. With their own folders, the actors kept all packets.
Naming three other actors and retiring the old ones lost the packets too, in the one run that tried it. No command warned of it, and a backup does not hold them.

## Cause

It was read in the code. `HistoryKeeper::copy_from` copies the records, but not their files of packets.
[The design](../records-of-attacks.md) and docs/internals/bans.md say so, but the pages for users do not.

## Fix

An actor that has copied a replica's records then asks it for their packets, 16 files at a time and no faster than its own disk takes them. It serves them under their first names, so no stored record changes. Records that an earlier release copied get their packets at the next start, if some replica still has them.

`status` does not say that packets are still on their way. Copies take their turn in the 512 MiB by when they were copied, and not by the age of their attacks.

## Test

`test_attacks_and_their_packets_outlast_a_restart_and_a_change_of_all_actors` now asks for the packets after the old actors have stopped, and again after the new one's restart. The tester's script passes.
