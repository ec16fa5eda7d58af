# Why no agreement is needed

Agreement is for choosing between histories that cannot both be true. We looked for each place where such a choice could
arise, and found a way to have none.

| where a sequenced system usually needs a decision | what removes it here |
| --- | --- |
| The order of two publishers' updates | Addition commutes. |
| Two writers in one stream | A stream belongs to one life of one process. A restart opens a new stream. |
| A gap that nobody can fill | Stamps are not identities. If the update exists it is resent under a new stamp, and if not it was never saved. |
| Which switch is the sequencer | All are. Duplicates fall out by identity. |
| Whether a dead publisher's last update counts | It counts if anyone has applied it. That node keeps the body and offers it until it is saved. |
| Where a dead life's stream ended | It need not end. The new life names a lower bound, and anything later is applied when it turns up. |

Witnesses do use a quorum, but they vote on nothing. Each reports what it has, and two reports of three are sure to
include one from any two that saved an update.

The price is that sums cannot be merged, only sets can. Once two nodes have each folded in an update that the other
lacks and dropped its body, no exchange can reconcile them. Every awkward rule in the protocol comes from this: keeping
unsaved bodies, refusing some snapshots, and the witnesses' rule for trimming.

We did not build a version with a consensus log to compare. It would put a leader's round trip and an election timeout
inside a 50 ms budget that must hold through a failure.
