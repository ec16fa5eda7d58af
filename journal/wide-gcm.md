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

## No library of Debian 12 can replace it

These are ns to encrypt a warm frame on a busy EPYC of family 26, as the best of 200 batches, in three runs. Only the last row uses AVX-512. None was timed on Zen 3.

| | 40 bytes | 300 | 1,381 |
| --- | --- | --- | --- |
| Ours | 51, 59, 38 | 64, 90, 64 | 187, 183, 256 |
| intel-ipsec-mb 1.3, held to AVX2 | 63, 56, 35 | 108, 123, 101 | 284, 279, 280 |
| Libgcrypt 1.10 | 143, 148, 139 | 169, 170, 198 | 437, 370, 371 |
| OpenSSL 3.0, through EVP | 293, 278, 198 | 357, 224, 226 | 453, 454, 460 |
| Nettle 3.8 | 93, 88, 94 | 171, 179, 173 | 670, 685, 677 |
| libsodium 1.0.18 | 156, 142, 155 | 254, 256, 258 | 775, 763, 774 |
| intel-ipsec-mb with AVX-512 | 43, 43, 30 | 57, 58, 56 | 99, 95, 95 |

So ours stays, for processors that have VAES and lack AVX-512.

## A second reading

A reader who had not written it went through the key schedule, the counter, the partial blocks, use in place, the table of powers and the test for the processor, and found no error. No branch or address depends on a secret. It has three limits:

- The counter is 64 bits wide where GCM's has 32, which would matter only in a message of 64 GiB.
- `decrypt` writes its output before the tag is compared. `FrameCipher` compares it in one test of all bits, and gives out nothing if that fails.
- Round keys are not wiped when a cipher ends. Those of intel-ipsec-mb are not either.
