# 16305. A revoked token's connections locked out all good tokens

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

A client held 1,024 connections, and its token was then revoked. It kept them alive with calls that need no token, and every other client got 503 for as long as it did so.

## Cause

A connection lost its place only when it showed a bad token again. The places were also one pool, so a token that was still good could take them all.

## Fix

Each place remembers its token. When none is free, revoked tokens lose theirs. If that frees none, the token with the most gives up its longest idle one, provided that the newcomer would still have no more than it. A single token can still use all 1,024 while nobody else wants them.

## Test

`Connections.NoTokenKeepsOthersOutAndARevokedOneKeepsNoPlace` in tests/unit/detector/http/http_parts_test.cpp.

## Cost

A connection that has lost its place may be closed in the middle of a call, whose outcome is then unknown.
