# Encrypting the frames

## The problem

Frames were [signed](signatures.md) with AES-GMAC, and anyone on the path could read which prefix had how much traffic. A capture on loopback showed one published count in
updates, repairs, signals, replies and rollups. GMAC is GCM with nothing to encrypt, so each frame already had its nonce and its tag, and no byte had to be added.

## Where to encrypt

| option | outcome |
| --- | --- |
| When a frame is finished, as it was signed | Not built. A publisher reads its kept updates again and changes a flag in old ones, and a replica passes on pages that it has read. Each would need both forms. |
| Draw the nonce when a frame is finished, and encrypt as it is sent | Not built. Any code that changed a kept frame would then reuse a nonce, and nothing would show it. |
| Encrypt as it is sent, each time under a new nonce | **Chosen.** One function draws a nonce and uses it, and takes none from a frame. |

The copies of a signal or a rise must have one tag, since receivers drop the second by it. Those are encrypted once, in place.

A receiver decrypts into one buffer of its context, in the pass that checks the tag. Decrypting in place would spoil the frame for the second key during a change of keys.

Plain frames keep `0xC5` as their first byte, and encrypted ones have `0xC6`. So the disk format is unchanged: a folder of 0.7.0 was opened, added to, and opened by 0.7.0 again.
The byte also lets `Frame::body` assert that nobody reads a body whose signature has not been checked. Three places had done so, to drop a frame early or to prefetch for it.

The first 16 bytes of a rollup's page stay clear, because its echo names it by them. They hold a random id, the page's number and the number of pages, and a reader can count pages anyway.

## Nonces

| way to repeat one | what prevents it |
| --- | --- |
| A resend, a changed flag, a repair, a page that is passed on | Each sending draws the next. |
| Threads, shards and lanes | Each has a cipher of its own, which cannot be copied and starts from 96 random bits. |
| The other key during a change | It only decrypts. It used to have a signer that started from zero, though nothing called that. |
| `fork()` | A child cannot use its parent's nodes. Seeds now come from `getentropy`, since OpenSSL's generator lives in the process. |
| Two counts that meet | With a million starts and 2⁴⁷ frames, which is ten years at 400,000 a second, the chance is about 2⁻²⁹. |
| A memory snapshot that is restored twice | Nothing. It is among the assumptions of the promises. |

## The cost

Nanoseconds to send and to receive a frame that is in the cache, on a busy AMD EPYC with VAES. Each is the best of 300 batches, in the slower of two runs.

| bytes | GMAC, intel-ipsec-mb | GCM | GMAC, OpenSSL | GCM |
| --- | --- | --- | --- | --- |
| 100 | 29, 25 | 48, 41 | 69, 66 | 138, 149 |
| 500 | 40, 40 | 63, 68 | 115, 112 | 265, 266 |
| 1,472 | 71, 74 | 124, 121 | 218, 204 | 584, 598 |

By those figures, 42 pages add 2 µs to a replica's tick, and 140,000 updates a second add 0.007 core to a witness. That is far below the spread between two runs of a whole cluster,
so it was not measured there. The two libraries gave the same tags at every length.
