# 9552. A ban with a short linger lapses when its router falls silent

Status: open

## Found by

Use of leases together with declared routers, by a model that wrote neither.

## How it showed

The router that carried a banned flood stopped sending. With `linger_ms = 1000` and the default `silent_after_ms`, the blackhole was withdrawn within 1.5 s. It also went with a linger of 5 s and `silent_after_ms = 60000`.
With the default `silent_after_ms` and a linger of 5 s or 6 s it stayed, unconfirmed. The defaults are safe, but `status` advises raising `silent_after_ms` for a quiet router.

## Cause

An ingress counts as heard until it says that it is blind, which it does only after `silent_after_ms` and the next look at its status. A shorter linger has run out by then.

## Fix

None was built. `check` could refuse such a linger, along with that of [bug 6704](6704-ban-outlasts-short-linger.md). Or a lease could last at least as long as its ingresses take to notice silence, as it already waits for the next flow record.
The manual states the rule for now.

## Test

tests/open/cases/bans/ban_lapses_before_silence_shows.py
