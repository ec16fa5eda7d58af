# 608. With many mirrors, copies counted for the collector

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

Of 6,000 copies from 60 routers, 200 counted for the tracked collector.

## Cause

Mirrors were learned into a table with one slot for each hash.

## Fix

Nothing is learned any more: the input names the tunnel's ends. See [754](754-tunnel-packet-picks-its-victim.md).

## Test

`Unwrapper.NothingThatAMirrorCarriesCountsForItsTrackedCollector`, with the ends named.

The script that first showed it names no ends, and so now counts every copy for the collector. It asks for the very guess that 754 forbids. With `mirror_from` and `mirror_to` added to its input and nothing else changed, it passes.

## Cost

A mirror to a tracked address must be named when upgrading. Until then `status` says `input_tunnelled`.
