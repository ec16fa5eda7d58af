# 14401. A ban ends during its flood if its router's new owner dies just after a move

Status: partly fixed

## Found by

[An outside check](../runs/outside-check-0.13.0.md), run by a model.

## How it showed

A banned flood went on at 100 times the limit. Its router was moved, and the new owner was killed as soon as it had the router. The ban stayed confirmed, and ended after its linger of 7 s, in three runs of three.
With the kill 0.5, 2 or 5 s later, the ban stayed, unconfirmed. So did it when the new owner was cut from the switches, and when a standby and its owner restarted between two templates.

## Cause

A lease names the replicas that carried its flood, and learns of another only by a proof through it. Until then the old owner is heard without the flood, so the linger runs.
The gap lasts until the flood's first proof at the new owner. By the code, that is up to a timeout under flow records. Only a router that exports ten times a second was tried.

## Fix

While a router may be passing from one ingress to another, each actor adds the heir to the carriers of its leases through the giver. That holds from an `apply` that changes the owner, or from an owner's return to its standby, until the heir has been heard for ten minutes. It applies to floods that the giver last saw while the heir was heard.

A first form passed once by luck. The finder showed that a flood's closing verdict undid it, that 15 s were too few for a router that is pointed by hand, and that a router may be renamed as it moves.

Two other ways were weighed and not built. If the giver called itself blind while its heir is, two replicas that swap routers could keep each other blind. If the actors counted the giver as unheard, an owner that is stopped twice in a row would prolong every ban of its standby.

That left two ways for the ban to lapse: all actors restarted during the move, or the router reached its heir over ten minutes after the `apply`. The giver knows in both cases, since it counts a router that is declared elsewhere. It now names such owners in each batch of samples, and that begins or renews the succession at every actor.

A rule with no memory was weighed too: every replica with a listener would carry every flood that came through a router. It would delete `Successions`. But one silent router anywhere would then hold all such bans for ten minutes, which is bug 15008 made far wider.

One way remains. The `apply`, the move and the heir's death must all come after the last proof that any actor took, while no actor runs. The stored lease then names only the giver. A lease would have to name its routers, which bug 15008 needs too. This was not tried on real processes.

## Test

`Leased.ABanWaitsForTheNewOwnerOfItsFloodsRouter` and `ABanWaitsForAnOwnerThatTakesItsRouterBackAndNotForOneThatIsAway`. The finder's script on real processes passed with the fix, and was then deleted. `Leased.ABanWaitsForTheHeirThatItsIngressNamesThoughNoActorSawTheMoveBegin` has a move of eleven minutes, and `tests/cluster/test_heirs.py` restarts the only actor during one.
