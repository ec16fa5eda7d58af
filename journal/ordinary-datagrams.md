# Kestrel on ordinary datagrams

## Questions that one machine cannot answer

1. How many datagrams of 1,472 bytes does a separate machine send, receive and relay with an MTU of 1,500, and how late are they near that limit? The number of switches and shards follows from it. Five machines answer it.
2. Does `kestrel-fleet` hold on 45 such machines, with the new steady path? Loopback has no link, and one machine has too few cores for 400 replicas with shards and leaves.
3. Is every saved count still there when a witness's machine loses power under that load?
