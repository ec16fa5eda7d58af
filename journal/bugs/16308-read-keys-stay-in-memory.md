# 16308. With sums, keys that had been read stayed in memory

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

A program followed 512 keys among 8 million, and read all keys once. Its replica then kept 117 bytes for each key, where the manual says 20.

## Cause

The totals that witnesses had given were kept in a table for each segment, which was freed only when the replica's own totals held its latest answer. A followed key renewed that answer for ever.

## Fix

The answers are kept in one queue, from which each leaves when it is held, and which has at most 262,144 keys. [The design](../local-reads-in-order.md) also fixes [15003](15003-local-read-lacks-publish.md). The first script now measures 19 bytes a key.

## Test

tests/unit/sums/given_totals_test.cpp.
