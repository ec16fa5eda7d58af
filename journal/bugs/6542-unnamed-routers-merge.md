# 6542. Two routers that name no agent and started together pass for one

Status: fixed

## Found by

The outside check of grants, run by a model.

## How it showed

Kind: loss. Routers with no agent address are told apart by their senders. Two such routers started within 3 s, and each sends to its own replica. All 300 packets of the second were in no total, and its flood at 20 times the limit was not flagged, in 2 of 2 runs. The replica reported the exporter as shared. The release before counts and flags it.

## Cause

Read in the code. The sFlow source gives all senders with no agent one agent address. Their records then merge by their starts.

## Fix

Senders that name no agent stay one router only while they send the same datagrams. A replica separates its sender for good once the owner has counted past its datagrams and has had none of them, and then counts what it held.

## Test

`SharedExporter.TwoRoutersThatNameNoAgentBothCountThoughTheyStartedTogether` failed without the separation. The script that first showed it now passes.

## Cost

The second router raises no alert for its first 2 to 3 s. One router that names no agent, and packs anew for each of two addresses, counts twice, as it did before.

## Since routers are declared

Nothing is merged or separated by its start any more. Two routers have two tables, and count from their first samples. One router lists both of its addresses, and what both bring counts once however it is packed. The tests are `SflowExport.RoutersThatNameNoAgentCountAsTheyAreDeclared` and `SflowExport.CountsASampleOnceThoughItComesByTwoWaysInOtherDatagrams`.
