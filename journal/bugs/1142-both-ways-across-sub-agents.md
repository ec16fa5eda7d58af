# 1142. A router that sampled both ways counted twice across sub-agents or a bundle

Status: fixed

## Found by

The outside check of connectors, run by a model.

## How it showed

Traffic at 0.7 of the limit counted twice, and its host was banned. The two ports belonged to different sub-agents, or the arrival's source was a member of the bundle that it named.

## Cause

Arrivals were kept by sub-agent and by data source, and a departure was looked up by its port of arrival.

## Fix

Both are kept by router and port of arrival. A source that is neither of a sample's ports is a member of the one port that all its samples name, which tells its direction.

## Test

`SflowBothWays.*`. The script that first showed it counts 1.00 times the traffic in both shapes. No real router was at hand.

## Cost

A bundle's member that has only ever sampled one pair of ports shows no direction, and is taken to sample arrivals.
