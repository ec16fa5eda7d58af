# 4123. With a strict `max_silent_share`, one dead ingress stops all saving after a power cut

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/strict_share_blocks_start.py`.
Its kind is "promise", and it needs a power cut, after which one replica stays down.

## How it showed

Set `max_silent_share = 0.1`. Kill all nodes, and start all but one of five replicas.

Saving resumes. The witnesses wait for the fifth replica or for `accept-loss`, and say so. It showed in 2 of 2 runs.

## Cause

`LostUpdates::has_heard_enough` uses the rule for fresh answers, with no cap at one half.

## Fix

Half of the listed replicas are always enough. That is the guard which the default setting gives, and a mark that comes later still proves a loss.

## Test

`PowerCut.HalfOfTheReplicasSufficeHoweverFewMayBeSilent`

## Cost

A strict `max_silent_share` no longer makes the witnesses hear more marks before they save.
