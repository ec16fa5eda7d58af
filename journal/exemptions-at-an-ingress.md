# Exemptions at an ingress

## The problem

An ingress read the orders from the witnesses' register, and replaced what it had with each new copy. Testers, all of them models, found four ways in which that dropped an exempt host's packets or stopped policing.
The witnesses were down (bugs 16102 and 16103), the ingress's wall clock was fast (16509), or a restore had put older orders into the register (20802).

## The options

| option | why not, or why |
| --- | --- |
| Actors push orders to every ingress. | Each actor would need state and retries for hundreds of replicas, and an ingress that starts must still ask. |
| An ingress asks `/v1/bans`. | That waits for the witnesses, gives times by the wall clock, and cannot be merged with an older list. |
| An ingress keeps the exemptions on its disk. | It is one more stored format, and teaches it nothing new during an outage. |
| **It merges the register's orders and the actors', as actors do with each other's.** | Copies already merge in any order, so an old one ends no exemption. |

Only the last was built.

An ingress asks one actor in turn every half second, on a thread of its own, so that neither source's timeout delays the other. It names the edition that it has, and the answer is usually empty.
By calculation, 400 ingresses that police cost each of three actors about 270 calls a second. That was not measured.

An actor's times are on its steady clock, and the call gives the offset. The register's are on some wall clock, so they are not used: such an exemption counts from when the ingress first read it.
The price is that an ingress which starts while no actor answers may honour an exemption for up to its whole length again. That lets a flood through, and drops nothing harmless.

A replica hands its orders to its next run across a restore. One that starts afresh does not begin on a register that is still as the backup had it, and waits for an actor.
A backup that was taken from a replica leaves that cell empty, which looks like a new cluster. An ingress whose process starts just then can police an exempt host until an actor answers.
