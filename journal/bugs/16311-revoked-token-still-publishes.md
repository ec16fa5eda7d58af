# 16311. A revoked token's publishes went on being saved

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

A job sent 1,000 full publishes at once, and its token was revoked. About 800 of them were saved after `reload` had confirmed that, the last of them 12 to 15 s later.

## Cause

The token was checked when the body had come. The call then waited for its turn to be parsed, in a queue with no bound in bytes or in time.

## Fix

A publish checks its token again just before it gives the counts to the replica, and a read does so before it answers. The queue is bounded in bytes by the fix of [16309](16309-bodies-pass-their-limit.md), and a call that has waited in it for a second is refused.

## Test

`Serving.ACallThatHasWaitedIsRefusedIfItsTokenWasRevokedMeanwhile` in tests/unit/detector/http/http_server_test.cpp.
