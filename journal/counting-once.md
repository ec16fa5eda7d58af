# One packet, seen twice

A host at 0.75 of its limit was banned when its router sent the same sFlow to two replicas, or when one interface was in two inputs. The manual only said not to do that.

## sFlow at two replicas

| option | why not |
| --- | --- |
| Call two exporters one if their agent addresses agree | Routers configured from one template share an agent address. Half of a real flood would be dropped. |
| Compare whole datagrams | An exporter may pack and number them for each collector. |
| Hash every sample's bytes | A sender that does not number its samples repeats them, and a flood would count as one packet. |
| Remove duplicates only from the evidence | No ban, but totals stay doubled and the alert never ends. |
| Only let one replica stand back | Both count until that is settled, and again whenever the first restarts. At 0.9 of the limit, 0.6 s of that is a proof. |

So a sample whose number rises has a *print*, which is a hash of its bytes, and any other has one made from its datagram. Prints are used three times.

1. A replica counts a print once, whichever port or relay it came by.
2. An ingress's answer to an actor has the 16 lowest prints behind it. The actor empties an answer that shares one with another ingress. The actor that adds up is the
   one that checks, so this holds under any partition.
3. Twice a second an ingress shows an actor the lowest print of each quarter second, and stands back from an exporter whose prints a lower replica has shown. This only repairs
   totals and alerts, so it can be a lease of 1.5 s. It costs the first actor two calls a second for each ingress that takes sFlow.

Exporters are now told apart by their source address as well as their agent address. Two routers with one agent address had been one exporter, whose sequence jumped.

A router that samples in both directions is the same fault. A sample taken on departure is left out only if its destination has been sampled at its port of arrival. Going by the
port alone would lose traffic that the router translates or takes out of a tunnel.

## Interfaces

Frames have no print, since a flood's packets may be identical. Matching kernel timestamps would count a bridge and its port once, but only as far as a table of them reaches
into a backlog. Asking the kernel which interface feeds which is exact, so such a pair is refused at the start. It is asked again twice a second, since ports join bridges later.
`any` is always refused. Two routers on one path, or a mirror of both directions, are still counted twice.

## Floods that were missed in silence

- **A capped sampler.** The sample pool says how many samples there should have been. Scaling by it would also flag the flood, but some exporters update it only now and then,
  and a wrong scale is a wrong ban. It is compared over rounds that end at a change of the pool, and a shortfall is reported.
- **Unknown wrappings.** Every unknown EtherType counted as chatter, and one IP packet in 1.5 s cleared the doubt. Now only listed types are chatter, and 1% of anything else is reported.
- **Prefix lists.** A bare, even address beside any other address is refused, as is one that could start a network under such a heading, and a comment that could be a row. Of 204 variants of four lists, the rules
  and the cluster file, none was misread. Titles above the headings were refused, and are now passed over.

All this added code to the detector, and I removed next to none. Choosing columns only by the heading "prefix" would save about 100 lines, and refuse lists that the manual has promised to read.
Dropping the reused keys of 0.3.0 would save about 200, and keep those clusters from starting.
