# Refusing `Idempotency-Key`

## The problem

A publish that was posted twice with one `Idempotency-Key` counted twice, and both calls got 200. The header is a client's way of saying that it will repeat the call. Some HTTP libraries and gateways repeat a POST by themselves once it has that header, or `X-Idempotency-Key`.

## Options

| option | what it takes | verdict |
| --- | --- | --- |
| Remember keys at each replica | A table in memory. | Wrong in just the cases that make a client repeat: the replica has died, or the client has moved to another. |
| Claim each key in the witnesses' register | Two round trips and a sync for each call, and 64 MiB for all keys. | The claim and the update are two writes. After a death between them, nobody knows whether the counts were saved. |
| Put the key in the update | Every node drops a later update with a known key. | Two replicas can save the same key at once, and nodes apply streams in any order. They would need to agree on the winner, and totals [need no agreement](no-agreement.md). |
| Refuse the header | Ten lines. | Chosen. |

None of the first three was built, so there are no numbers.

## The choice

Every POST with either header gets 400, says why, and applies nothing. Orders are included, since a repeated ban could undo an unban that came between. A GET may have the header.
