# 4701. With `ban_prefixes`, an actor that looks two seconds late blackholes a victim's whole /24

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/late_look_blackholes_neighbours.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Set `pps = 1000` and `ban_prefixes`. Send a /24 its usual 700 pps. Send one host 3,000 pps for 0.45 s, and pause one of the three actors for 2 s as that begins.

Expected a blackhole for the host alone, as the other two actors decide. The router also got the whole /24, or a /25 where the usual traffic was spread over both halves, for one to three of the three floods in a run. The neighbours were never over the limit together. It showed in 2 of 2 runs. It did not show in three later runs, so a pass of its script proves little.

## Cause

Read in the code. `Evidence::walk_back` (proof/evidence.cpp) tries only stretches that end with the newest span, and `Evidence::excess` and `has_victim` (proof/findings.cpp) measure up to the time of the look. So after a delay `Inquiry::judge_spread` (proof/inquiry.cpp) no longer sets the host apart, and adds its flood to the neighbours' traffic. `Plan::of` takes any one actor's wish. Which of these tests fails first is a guess.

## Fix

[Doubt about a host never counts against its neighbours](../doubt-and-neighbours.md). A host's burst is left out for as long as it is in the evidence, however late the look comes.

## Test

`Bystanders.ALateLookAtAFloodThatIsOverBansNoNeighbour`.

## Cost

Spread floods on a few hosts that are each near the limit are banned later.
