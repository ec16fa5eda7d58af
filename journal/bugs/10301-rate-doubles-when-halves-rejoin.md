# 10301. A router's rate doubles when two halves of the fast lane rejoin

Status: fixed

## Found by

The model that fixed [4408](4408-old-folder-two-owners.md), by reasoning. It was then shown in the simulator.

## How it showed

Cut a region off, or split one into two halves that each have a switch and a meter. Let a replica on the other side take a router by force or as a standby, and heal the cut. A router with 0.7 of the limit is flagged.
If the cut loses only what goes to the old owner's side, the rate is doubled for as long as it lasts.

## Cause

Signals and sums flow at once, and the [rumour](../rival-owners.md) that silences the old owner takes up to half a second. Its traffic is then in the meters for 650 ms more.

## Fix

Signals and sums bear a mark of their sender's rumour, in the header's unused topic. A meter takes a returning sender only when both have had the same rumour for 2 s, and drops one whose mark has differed for 1.5 s. Meanwhile that sender is reported as silent. `Grapevine` has the rules.

| option | why not |
| --- | --- |
| Hold every returning sender for a fixed time | Every heal, restart and change of regions would cost flags, in clusters with no routers too. |
| A number that rises while a replica is unconfirmed | The side of a cut with no witnesses always is, so nearly every heal would wait. The other side learns of it too late unless it is in the frames anyway. |
| The whole rumour in each frame | It takes two entries from every signal, and a number that is rising is never the same at two nodes. |

Only the mark was built. At first the end of a rise counted as news too, which held a healed region for 4 s after a forcing.

## Cost

No frame grows, and a cluster with no routers has no marks. After a cut during which a revision was applied or a router was taken, the sides go on flagging apart for about 2.5 s.
A meter that starts within 2 s of such news waits out the rest of that time, and lists the replicas as silent. On a map, they use another region meanwhile.
An earlier version let a starting meter trust equal marks at once. That could still double a rate if a cut healed at the same moment.

## Test

`RegionalWaysRules.ARoutersTwoOwnersAreNotAddedUpWhenACutOfRegionsHeals` and `WhenTwoHalvesOfARegionRejoin`, which fail without the marks, and also show that the rumour crosses regions. They play the owners' part by script, and do not run `Rivals`.
`WaitingForTheRumourCostsNoFlagUnlessThereWasNewsDuringACut` shows what it does not cost.
