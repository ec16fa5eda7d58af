# Kestrel on ordinary datagrams

## Questions that one machine cannot answer

1. How many datagrams of 1,472 bytes does a separate machine send, receive and relay with an MTU of 1,500, and how late are they near that limit? The number of switches and shards follows from it. Five machines answer it.
2. Does `kestrel-fleet` hold on 45 such machines, with the new steady path? Loopback has no link, and one machine has too few cores for 400 replicas with shards and leaves.
3. Is every saved count still there when a witness's machine loses power under that load?

## What the first runs showed

With an MTU of 1,500, 45 machines collapsed within seconds, and did not recover when the traffic stopped. Each loss brought more datagrams.

| cause | change |
| --- | --- |
| Every replica behind a leaf fetched the same lost pages, in 430,000 requests a second. | Neighbours take turns, and the leaf copies. A witness serves 400 Mbit/s of such pages at most. |
| A replica with one overdue switch subscribed to the rates at all of them. | It uses the next that answers. |
| A leaf's first answer, and a beat that was left out, passed for a loss, and brought ten seconds of repeats. | Neither does. |
| A replica that had lost a frame woke for every datagram. | It dozes, and a leaf passes each repeat once. |

Two of three meters now get one copy of each signal in a large cluster. The spare signal is gone, so updates can hold up neither copy.
