# 765. Routers that wrote the agent address `::` were taken for one

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

Millions of datagrams were called missed, and a dead router was not named.

## Cause

Only the IPv4 zero stood for "no address".

## Fix

Exporters are told apart by their sender, and either zero is replaced by it in messages.

## Test

`SflowExport.NamesAnAgentWithNoIpv6AddressByItsSender`. The script that first showed it passes.

## Cost

None was measured or is expected.
