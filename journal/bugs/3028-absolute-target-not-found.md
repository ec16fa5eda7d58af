# 3028. An absolute HTTP target gets 404

Status: fixed

## Found by

A review of 0.6.1, by a model.

## How it showed

`GET http://host/healthz` got 404, and a 405 had no `Allow` header.

## Cause

The server took the whole target for a path.

## Fix

It drops the scheme and authority before it looks at the path or the token, and sends `Allow`.

## Test

`test_a_target_may_be_a_whole_url_and_a_wrong_method_is_told_the_right_one`.

## Cost

None.
