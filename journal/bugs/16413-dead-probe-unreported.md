# 16413. A dead line card or probe of a flow router is not reported

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/dead_part_unreported.py`.

## How it showed

One of two cards with an address each, or one of two probes with the same address and domain, stopped exporting a banned flood. Detection stayed full, and the ban ended after 7 s.

## Cause

Silence was judged for each domain within one address, and only while that address had other traffic.

## Fix

`FlowSenders` follows each of the decoder's sessions, at all of the router's addresses together. One that was busy and has stopped is named with its address, domain and port. A sender that begins later takes the place of one that has stopped, and no longer of all. One that only brings copies is not missed.

## Test

The tests of `SeveralSenders`. The first script passes in both forms.
