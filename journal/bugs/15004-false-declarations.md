# 15004. A router that differs from its declaration gives wrong totals, with no report

Status: assumption

## Found by

A model that compared the promises of 0.13.0 with those of earlier releases.

## How it showed

A router that is declared to sample arrivals and samples both ways doubles its totals, and can get a harmless host banned. Other false declarations halve or multiply them.

## Cause

The declaration is trusted, and only some contradictions were looked for.

## Fix

Two more are reported as `exporter_misdeclared`. One is a flow router that is declared `"twice"` and shows only one direction, whose totals are halved. The other is an sFlow port under `"arrivals"` that sends over 1.5 times the samples that its pool and rate allow, as one does that samples both ways with one pool, or states too high a rate.

In each row below, the two histories give a replica the same datagrams, and need different answers. No other model has tried to break these arguments yet.

| declared | the true history | the false one, with the same datagrams |
| --- | --- | --- |
| `"arrivals"`, sFlow | A port takes in 2N packets. | A trunk takes in N, samples them again as they leave by another VLAN, names itself as the input both times, and counts both in its pool. |
| `"arrivals"`, flows with no direction | Two equal flows pass, as when a sender repeats its packets. | One flow is measured at two ports. |
| `"both"` or `"twice"`, with no direction shown | N packets are measured twice. | 2N are measured once. |
| A border port | Its packets enter the network there. | They were sampled at an earlier router too. At one in 1,000, the two routers almost never take the same packet. |
| No border port | Its packets were counted where they entered. | They enter there, and are counted nowhere. |
| `sampling`, with no rate stated | One in R of R times N packets is measured. | All of N packets are. |
| `multiplied = false`, with varying rates | A flow had so many samples. | It had fewer, and the router multiplied them. A constant factor is reported. |
| `timeout_ms` | A burst passes within the timeout. | A slow flow is held for longer, and states a late start or none. A stated early start is reported. |
| `same_datagrams` | The router turns, and its next number comes to the new owner. | It numbers for each collector, and the new owner's first number happens to follow. |
| `fixed_templates` | A template has kept its id. | Another of the same length has taken it. |

## Test

`DeclaredFlows.SoIsOneThatIsSaidToMeasureTwiceWhileItShowsOnlyOneDirection` and `SflowExport.NamesAnExporterThatSendsTwiceTheSamplesOfItsPool`. A first try also named sFlow that shows only arrivals under `"twice"`. `SflowPorts.WhatIsSampledTwiceCountsOnceWhateverItsSamplesShow` then failed, since the trunk of the first row is such a router, and is declared truly.
