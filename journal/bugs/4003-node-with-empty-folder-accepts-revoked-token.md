# 4003. A node with an empty folder accepts a revoked token

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A node with an empty folder accepts a revoked token.

## Fix

A node whose folder is empty answers tokens with 503 until a node that kept its folder, or two witnesses, have answered. It takes their revision and their revocations first. [The design](../replaced/stamped-files.md) has the reasons.

## Test

`test_a_node_with_an_empty_folder_takes_no_token_until_another_answers` in tests/cluster/test_revoked_tokens.py.

## Cost

Such a node serves only signed calls while it is alone.
