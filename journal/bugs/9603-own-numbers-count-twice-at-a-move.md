# 9603. A router that numbers its datagrams for each replica can count twice at a move

Status: fixed

## Found by

The model that wrote declared owners. Another read the code, and did not run it.

## How it shows

The router sends to both replicas, with numbers of their own. If the first number at the new owner happens to follow the old owner's last, up to 2 s of samples can count at both.

## Cause

`Handover::judge_by_time` takes such a number for the same stream going on, as when a router turns from one replica to the other.

## Fix

The operator states it. Without `same_datagrams = true`, numbers decide only if the new owner has had the old owner's very last datagram. Otherwise it counts what came over 2 s after that one, and reports the rest. The guess from an earlier datagram's number is gone.

So by default a router that turns loses 2 s. One that sends the same datagrams to both replicas still loses nothing.

## Test

`Owners.OneWhoseOwnNumbersHappenToGoOnFromTheCutCountsOnce` tries 60 offsets between the two replicas' numbers, for a router that sends in batches, and judges every packet. It fails if the numbers are trusted. Its first form had no batches, and passed either way. `SeededOwners` no longer starts such numbers apart, and no longer excuses a packet that was lost on the way to another replica than its holder.
It still excuses one that never came to the holder. Only the holder counts, and such a packet shows as a gap in its numbers.
