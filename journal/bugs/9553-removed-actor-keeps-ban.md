# 9553. An actor that is removed while it is cut off keeps a ban after a confirmed unban

Status: open

## Found by

The author of [grants](../grants.md), by reasoning. Another model brought it about with ExaBGP and GoBGP.

## How it showed

An actor reached only its router. `apply` took it out of `actors`, said that it was not reached, and exited with 0. An unban was then confirmed, and 25 s later the router still had that actor's blackhole.
`status` said that the replica does not answer, and nothing of its routes. A ban by hand stays so until the actor is back.

## Cause

The roll call asks the actors of the present rules. The one that was removed has heard of neither the rules nor the unban.

## Fix

None is simple. To wait for former actors would leave no unban confirmed after a host has died for good, which is what the removal is for. To have an actor without a grant withdraw its bans was [rejected](../grants.md).
What would do is for `apply` to refuse to remove an actor that does not answer, unless the operator states that its host or its BGP session is down. The manual says to shut that session first.

## Test

tests/open/cases/bans/removed_actor_keeps_ban.py
