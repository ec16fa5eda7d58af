# How frames are signed

## The problem

Every replica checks every update. With 400 publishers and a 10 ms tick that is 40,000 frames a second at each replica,
and 16 million a second when all 400 share a machine. There, each 100 ns of a check costs 1.6 cores.

Public-key signatures were not measured: a check of tens of microseconds is out of reach. A key for each pair of nodes does
not suit a multicast, where all receivers see the same bytes. So the cluster shares one key, and the question was which MAC.

## Measured

Nanoseconds for one frame, of which all but 45 bytes are covered. Each figure is the median of 9 runs of 50,000 calls on one
thread, with warm caches. Keys and contexts were made once and reused. The machine was a shared Xeon virtual machine with
carry-less multiplication and SHA instructions, with OpenSSL 3.0.22 and libsodium 1.0.18.

| option | 400 bytes | 1,400 bytes |
| --- | ---: | ---: |
| **AES-256-GMAC by `CRYPTO_gcm128_*`, as in `Signer::verify`** | **98** | **180** |
| AES-256-GMAC by `EVP_EncryptInit_ex` and the rest | 260 | 339 |
| AES-256-GMAC by `EVP_MAC` | 373 | 458 |
| libsodium's Poly1305, with a one-time key from ChaCha20 | 335 | 628 |
| libsodium's Poly1305 alone, which is unsafe under a reused key | 184 | 480 |
| HMAC-SHA-256 by `EVP_MAC` | 470 | 1,183 |

The three GMACs do the same arithmetic. The wrappers add a fixed 160 or 275 ns, more than the work itself at 400 bytes.
At 16 million frames of 400 bytes a second, the direct calls come to 1.6 cores, EVP to 4.2 and HMAC to 7.5. In a real
deployment, with a machine for each replica, even HMAC would take only 2 to 5% of a core.

## The choice, and its price

The direct calls stay, for the sake of the dense machine. They cost two things.

**They have no manual page.** `openssl/modes.h` declares them and the library exports them, but nothing says how to use
them. So a test compares the tag with the documented EVP interface at every frame length from 56 to 1,472. If a later OpenSSL
drops them, EVP gives the same bytes and no format changes. The first version also encrypted the counter block with
`EVP_Cipher` and ignored the result. OpenSSL's manual tells applications not to use that function, and a silent failure would
have left tags unmasked. It is now `EVP_EncryptUpdate`, checked.

**GMAC needs nonces, and HMAC does not.** Two different frames under one key and nonce reveal enough to forge others. All
nodes share the key and a switch has no disk, so no counter can be kept across runs. Each run starts from 96 random bits and
counts up. Two runs collide only if one starts inside the other's range, so the chance is about runs × frames / 2⁹⁶. A million
runs and 2⁴² frames, over a year of a 400-replica cluster, give 2⁻³⁴. Changing the key starts the count again.

The case that this does not cover is a copied process: a `fork`, or a virtual machine restored twice from one memory
snapshot. Both copies go on from the same nonce. Nothing detects it; the header and the manual forbid it. A deployment
that cannot rule it out would be better served by HMAC.

The tag is cut to 96 bits, which with the nonce makes 24 bytes a frame. A frame has at most 91 GHASH blocks, so one blind
forgery succeeds with a chance of about 2⁻⁸⁹.

## A faster library on x86-64

Signatures were still a tenth of a subscriber's time. OpenSSL 3.0 does not use the 512-bit carry-less multiplication.
On an AMD EPYC of family 26, with warm caches and lengths drawn from each range:

| ns a frame | 250 to 500 bytes | 1,150 to 1,400 |
| --- | ---: | ---: |
| **intel-ipsec-mb 1.3, GCM with no plaintext** | **28** | **58** |
| The same library's three GMAC calls | 38 | 68 |
| OpenSSL's direct calls | 85 | 165 |
| libgcrypt 1.10 | 109 | 196 |

The tags are the same, so no format changed. The library exists only for x86-64, so OpenSSL stays for other processors.
Sanitized builds use it too, which keeps both ways under the same test.

## What a signature does not cover

The switch writes the stamp without the key. The first version believed a stamp's time without limit, so one altered stamp
could put a witness's τ in the future for a whole epoch. A stamp's time now counts only as far as the switch's last signed
Welcome makes possible. Totals never depended on stamps.
