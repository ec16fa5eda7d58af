# 123. Some simulated runs miss a flag or pass a bound on traffic

Status: partly fixed

## Found by

The simulator, in nine of 20,000 seeds.

## How it showed

A flood of 1.15 times the limit was missed some 200 ms after a fault, or a node sent a little too much under loss. A scripted test also raised a false flag when its draws changed.

## Cause

Each node learned of a new keeper, or that its path had become quicker, only at its own next beat. Until then clocks disagreed, and traffic counted for less. A node that stepped by a Hello that was half in the fault kept the wrong time for a whole beat. A far node with jitter had too few round trips while its rate was unmeasured.

## Fix

A switch answers every recent Hello again when its time has a new keeper or becomes sure. A node that makes an unforetold step greets again, and has the switch ask all others to. These Hellos leave the beat alone, so the beats stay spread out. A node whose error is between half of the harmless one and all of it greets more often.

The bounds on traffic under loss and throttles are not traced, and some late flags remain. Of 8,000 fresh seeds, two fail, both by a late flag.

## Test

`WhenOneNodeFindsItsPathTheOthersSoonDo` in `tests/sim/clock_rules_test.cpp`, with a mutant. Over 399 seeds, `AFarPathWithJitterAndLossIsNoWeakness` failed 48 times before the more frequent Hellos, and twice after.

## Cost

A FastHello and a FastWelcome each have one more byte. A step costs each node one more round of Hellos, at most ten times a second.
