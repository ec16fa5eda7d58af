# 16404. A move strands the records that wait for a template

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/move_strands_waiting_records.py`.

## How it showed

An owner restarted and lacked its router's template. The router was moved to a replica that had it, and then stopped sending to the old owner. Of 25,000 packets 12,800 counted, and nothing reported the rest.

## Cause

Only a replica that stopped left its waiting records to the next holder. One that had passed a router on kept them, and neither reported them nor counted them as given up.

## Fix

The old owner leaves them to the holder once the router no longer sends to it. Until then a template may still come, so it keeps them, and is named as holding counts back. Every replica that hears another's router now keeps its latest datagrams, where only heirs and standbys did, so the new owner finds them. A set that is given up is counted by its datagram's fate, whoever holds the router by then.

## Test

`test_after_a_move_the_new_owner_counts_those_that_it_has_had_and_reports_the_rest`, in tests/cluster/test_unread_records.py. The first script passes, with all 25,000 packets.
