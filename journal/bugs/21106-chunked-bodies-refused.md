# 21106. Chunked publishes are refused at a fifth of the limit on bodies

Status: fixed

## Found by

A model as tester of the fix of [16309](16309-bodies-pass-their-limit.md), on 7612ecf4. Its kind is "promise", it breaks the limits of HTTP in the reference, and it needs only plain use. It is new: release 0.13.0 passes the same script.

## How it showed

80 jobs with one token each sent 170 kB in chunks, which is under 13 MiB together. 16 of them got 503, in 2 of 2 runs. With a `Content-Length`, all were saved.
When 100 such jobs published without a pause, nine calls in ten were refused, where 0.13.0 refused none. No total was wrong.

## Cause

`take_part` takes room for the largest body allowed, 1 MiB, as soon as a body of unknown length passes 128 KiB.

## Fix

A body in chunks takes twice its present size, and more as it grows. The reference now also states the second that a publish may wait to be parsed.

## Test

`test_bodies_in_chunks_take_room_only_as_they_grow` failed before the fix. The finder's script passes.
