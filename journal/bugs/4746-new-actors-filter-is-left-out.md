# 4746. After `actors` is changed, a new kind of flood on a victim with four rules is not dropped, and nothing says so

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/new_actors_filter_is_left_out.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Let a victim get four Flowspec rules, whose traffic is then hidden. Apply rules that replace the actor. Flood the victim from a fifth port.

Expected the rules to widen, as they do with the same actor. After 22 s the router had only the four old rules, and `status` did not name the victim. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::wish_for` joins only the actor's own earlier filters. `add_filters` (bans/plan.cpp) drops a wish's filters whenever the union would pass four.

## Fix

A proof with a new kind takes over the filters of the victim's earlier proofs, whichever actor made them, and widens them if need be. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ANewActorWidensTheRulesThatHideOtherKinds` in tests/unit/service/stored_proofs_test.cpp.

## Cost

None.
