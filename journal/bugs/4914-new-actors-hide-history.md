# 4914. Choosing other actors empties the history with no warning

Status: open

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/new_actors_hide_history.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Record an attack with the actors 0 and 1. Apply the actors 1 and 2, and then 2 and 3. All replicas keep running.

The attack should stay listed, or `apply` should warn. The list is empty and fresh. It showed in 2 of 2 runs.

## Cause

`AttacksApi::attacks` in src/detector/node/attacks/attacks_api.cpp asks only the present actors, and a new one fetches no records. This was read in the code.
