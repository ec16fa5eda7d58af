# 9553. An actor that is removed while it is cut off keeps a ban after a confirmed unban

Status: fixed

## Found by

The author of [grants](../grants.md), by reasoning. Another model brought it about with ExaBGP and GoBGP.

## How it showed

An actor reached only its router. `apply` took it out of `actors`, said that it was not reached, and exited with 0. An unban was then confirmed, and 25 s later the router still had that actor's blackhole.
`status` said that the replica does not answer, and nothing of its routes. A ban by hand stays so until the actor is back.

## Cause

The roll call asks the actors of the present rules. The one that was removed has heard of neither the rules nor the unban.

## Fix

To wait for former actors would leave no unban confirmed after a host has died for good, which is what the removal is for. To have an actor without a grant withdraw its bans was [rejected](../grants.md).
So `apply` and `reload` refuse to remove an actor that does not answer, unless `--actor-is-down` names it. A refused connection is not enough, since that actor could start again by its old rules while it is cut off.
The same holds for an actor that is retired, for all actors when the rules lose their outputs, and for one that is given another address while its old host is silent.
`apply` exits with 4, and names it, if it answered at first and then did not confirm the revision. An operator who edits each host's files and restarts the nodes passes no such check.

## Test

`test_an_actor_that_does_not_answer_leaves_only_on_the_operators_word` failed before. No test cuts an actor off between the two calls.
