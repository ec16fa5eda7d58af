# 16514. A harmless host is banned for another's flood, which is neither banned nor flagged

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0. It hashed 40 million addresses of one /64, and got four pairs.

## How it showed

2001:db8::3:9e09 had a burst of 0.1 s, and a second later 2001:db8::62:10a was flooded. The first was banned at a tenth of its limit, and got the attack's record. The second got no alert. That happened in three runs of three.

## Cause

Flags, alerts, streams of samples and records were all kept under a 47-bit digest of the host and its limit. The two hosts have the same digest.

## Fix

All of them are kept under a `WholeSubject`, which has the target beside its digest. [The design](../whole-subjects.md) says why the digest has no key.

## Test

The tests `SharedDigests.*` cut the digests to two bits. `SampleBatch.HostsThatShareADigestHaveStreamsOfTheirOwn` follows two such hosts to an actor. The tester's script passes.
