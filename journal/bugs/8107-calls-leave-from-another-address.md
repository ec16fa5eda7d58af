# 8107. On hosts with a second address, the guide's firewall stops bans

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

The firewall let TCP in from the nodes' addresses only. A flood at an ingress that was no actor got an alert, and no ban in 12 s.

## Cause

TCP connections were bound to no address, so they left from the host's first.

## Fix

A node's calls leave from its own HTTP address. A command on a node's host, such as `restore`, takes the address of a node there, and so does a node that does not serve yet.

## Test

`test_a_firewall_for_the_nodes_addresses_stops_no_command_and_no_ban` in `tests/cluster/test_paths.py`.

## Cost

A command lists its host's addresses for each call.
