# 9552. A ban with a short linger lapses when its router falls silent

Status: fixed

## Found by

Use of leases together with declared routers, by a model that wrote neither.

## How it showed

The router that carried a banned flood stopped sending. With `linger_ms = 1000` and the default `silent_after_ms`, the blackhole was withdrawn within 1.5 s. It also went with a linger of 5 s and `silent_after_ms = 60000`.
With the default `silent_after_ms` and a linger of 5 s or 6 s it stayed, unconfirmed. The defaults are safe, but `status` advises raising `silent_after_ms` for a quiet router.

## Cause

An ingress counts as heard until it says that it is blind, which it does only after `silent_after_ms` and the next look at its status. A shorter linger has run out by then.

## Fix

A stated linger that is too short for an input is refused, and the default is as long as each ingress needs. See [what holds a ban](../what-holds-a-ban.md#the-least-linger).

## Test

`test_a_linger_that_an_input_cannot_honour_is_refused` failed before. `test_the_least_linger_outlasts_a_router_that_falls_silent` and `Leased.TheDefaultLingerIsLongerOnlyThroughAnIngressThatNeedsIt` judge the bans.
