# 16309. Bodies just under 1 MiB passed the limit on large bodies

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

A thousand connections with a `read` token each sent a body of nearly 1 MiB. The replica grew by over 1 GiB, where the manual allows 64 MiB for large bodies.

## Cause

Only bodies over 1 MiB were counted, which only `/v1/read` takes.

## Fix

Every client's body of over 128 KiB takes its room when its first bytes come, as long answers already did. So that one token cannot use up the room of the others, a token that has under 4 MiB always gets more. A publish that is refused for room is reported like any refused publish. The first script now grows the replica by 214 MiB, which includes the connections' own buffers.

## Test

`Serving.BodiesPastTheirLimitAreRefusedOnlyToTheTokenThatTookTheRoom` in tests/unit/detector/http/http_server_test.cpp.
