# 8209. The refusal of too many limits for hosts names the wrong number

Status: fixed

## Found by

A model that used release 0.9.2 as an operator would.

## How it showed

129 groups, each with another `host_pps`, were refused for having "over 256" rates.

## Cause

A key has 26 bits. 18 choose the target, which leaves 256 rates, and a limit for hosts takes one for its flag and one for its proof.

## Fix

The refusal says 128, and that groups can share a rate. The limit stays: more rates need wider keys in signals and cells, or fewer than 262,144 targets. Any number of customers fit, in up to 128 sizes.

## Test

`TargetLimits.ThousandsOfGroupsMayShareAsManyRatesAsTheRefusalSays`.
