# 4925. `/v1/sample` gives an older attack's packets if the first actor missed the latest

Status: open

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/sample_is_of_older_attack_after_restart.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Attack a host from port 123. Stop the first actor, attack again from port 53, and start the actor. Ask for the sample of the /24.

The packets should be from port 53. All are from port 123. It showed in 2 of 3 runs.

## Cause

`AttacksApi::sample` in src/detector/node/attacks/attacks_api.cpp takes the first actor that has any file. This was read in the code.
