# 15002. What a dead or paused owner misses is not reported in packets

Status: assumption

## Found by

A model that compared the promises of 0.13.0 with those of earlier releases.

## How it showed

An owner that was paused until its socket overflowed reported only a number of datagrams. One that was killed reported nothing of the time until its router was counted again.

## Cause

Lost datagrams were counted by their own numbers, and nothing read the numbers of their samples.

## Fix

Each sFlow port numbers its samples. After a gap in the datagrams, the samples that a port has skipped are multiplied by its rate, less those that were only overtaken, and added to `traffic_left_out_packets`. That covers a paused owner, a lossy path, and a router that turns away and back. A router that turns at a move already reported its packets, and so does the heir of a forced move, from when it began to listen.

Two cases remain, and are reported only as a silent router or replica.

- Flow records number records or datagrams, and not packets. A lost record of one packet and a lost record of a million leave the same gap.
- After an owner's death, nobody has the numbers that it had reached. An owner that saved its last counts and one that died with them unsaved look the same to a standby. Saving each port's number with the counts would tell them apart for sFlow. That was not tried.

## Test

`SflowRuns.ThePacketsOfDatagramsThatNeverComeAreReportedAndThoseOfOvertakenOnesAreNot`.
