# 4718. Under a long `window_ms`, a victim at 1.5 times its allowance is flagged and never banned

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/long_window_victim_never_banned.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `pps = 500` and `window_ms = 20000`. Give the ingress 15,000 pps of other traffic. Send one host 15,000 packets in 15 s.

Expected a ban after 10,000 packets, as with `confirm_ms = 20000`. There was none. At an idle ingress, a like flood under a window of 10 s was banned. It showed in 2 of 2 runs.

## Cause

Read in the code. The actors first fetch samples when the alert starts, which is when the window is already full. `Sampler` (packets/sampler.cpp) keeps 32,768 samples, which is 1.3 s at a busy ingress. So the proof starts again from nearly nothing, and a flood needs about twice its allowance.

## Fix

A sampler keeps one in 48 of the samples that make room, so it covers a minute at any rate. The first look reaches back through them.

## Test

`OwnTerms.TheProofUnderALongWindowReachesBackAsFarAsItsAlertAtABusyIngress`.

## Cost

An ingress takes about 4 MiB more. The older part of the proof is statistical, so at a busy ingress a flood must pass an allowance of 10,000 packets by about a fifth, and a smaller one by more.
