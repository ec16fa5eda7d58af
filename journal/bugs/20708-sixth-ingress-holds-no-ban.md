# 20708. A ban ends during its flood when the only ingress that still carries it dies

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "promise", and it needs one fault. P11 says that a ban ends once the flood's ingresses have been heard without it. docs/responses.md says that the linger runs only while they are heard.

Two hosts got a large flood through five ingresses for 8 s. It then went on through a sixth alone, at three times the limit, which kept both bans for 20 s. That ingress was killed, and both bans ended 6 s later, with a linger of 7 s. One host was under its prefix's limit, and the other under a limit for hosts. When the first part came through four ingresses, both bans stayed.

A flood takes this shape when all routers but one have the blackhole. docs/internals/bans.md tells of the 95% below, but the promise and the manual have no such exception.

## Cause

This was read in the code. `Carriers::of` in src/detector/bans/lease.cpp lets the five largest ingresses stand for all if they carried 95% of the flood. Their shares are of everything since the flood began. So the lease went on naming five ingresses that had carried nothing for 20 s, and left out the one whose traffic was renewing it.

## Fix

A conviction also has the ingresses of the traffic that last moved it on, and a lease names both sets. One that it has named stays named while it is unheard. Five ingresses stand for all only if the rest, at the flood's peak, would be under the limit. Otherwise the loss of any ingress holds the ban, so the bans of very large and wide floods are held more often than before.

## Test

`Leased.AnIngressWithLittleOfAFloodsTotalHoldsItsBanIfThatIsAFloodToo` and `Inquiry.AConvictionNamesTheIngressThatLastMovedItOn`. The tester's script passes, with both bans standing 25 s after the kill.
