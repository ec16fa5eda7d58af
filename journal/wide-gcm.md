# A cipher for processors without AVX-512

## The problem

Each replica of `kestrel` decrypts 88 KB of a rollup's pages in a tick. On a processor with AVX-512, intel-ipsec-mb 1.3 takes four blocks at a time. On any other it takes one, though Zen 3 has instructions for two.
We had profiled only with AVX-512. With every use of it turned off, decryption was the largest function of the whole cluster:

| µs for each replica's tick, in one profile each | with AVX-512 | without |
| --- | --- | --- |
| A replica decrypts pages | 8.7 | 27.1 |
| The witnesses decrypt | 2.9 | 5.1 |
| The witnesses find and copy runs of keys | About 3 | 7.4 |
| A replica codes its updates | 4.3 | 9.1 |

## The options

| option | verdict |
| --- | --- |
| A later intel-ipsec-mb or OpenSSL | Debian 12 has neither, and the packages use only its libraries. |
| Checking only the tag on arrival, and decrypting when a page is folded | Not built. It would save about as much (est.), and only for pages, which peers and the fold now read plain. |
| **GCM of our own, with VAES and VPCLMULQDQ on 256 bits** | Chosen. It has no table and no branch on a secret, and a test compares it with OpenSSL at every length up to 9,000 bytes, each with a new key. |

It runs only where the processor has those instructions and the library would not use them.

## What it gains

These are ns to decrypt a warm frame on a busy EPYC of family 26, with the library held to AVX2.

| bytes | the library | the first version | the library, in two later runs | the kept version |
| --- | --- | --- | --- | --- |
| 40 | 36 | 66 | 58, 40 | 61, 41 |
| 300 | 85 | 86 | 130, 91 | 95, 68 |
| 1,381 | 292 | 214 | 451, 318 | 237, 202 |

The first version copied each partial block through memory. The kept one loads the last sixteen bytes and shuffles them. Hashing and masking are still two passes.

On Zen 3, the replicas' time in user code fell from 8.8 or 8.9 cores to between 6.9 and 8.2, and the witnesses' cores from 3.6 to between 3.3 and 3.5. Those runs were not alternate, and the later ones also had AVX2 for the witnesses' runs of keys.
The coder of updates still has no AVX2 twin.
