# 16406. Other routers use up the room for a router's templates

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

250 routers stated the rates of 1,000 interfaces each. 100 small routers that began later were never counted, and `status` told them to repeat their templates.

## Cause

All routers of an input drew on one pool of 64 MiB, and a router could evict only its own definitions. The pools for domains, sessions and waiting records had the same flaw.

## Fix

A pool now gives each declared address a part of its own: the whole MiB for templates, 64 domains, 128 sessions, and 64 KiB each for waiting and spare datagrams. Only the rest is shared. So the bound on memory grows with the declarations, by what those routers really send.

The first attempt deleted the pool of templates. That was wrong for `exporters draft`, which decodes undeclared senders with the same code, and must keep one bound for all of them.

## Test

The three tests `FlowLimits.OtherRouters...` failed before the fix.
