# What the code assumes about the outside

Tests on loopback, on one kernel and with one clock, cannot show a wrong belief about other machines. So each use of the
kernel, OpenSSL and libpcap was read against its manual (Linux man-pages 6.03, OpenSSL 3.0.22, libpcap 1.10.3, chrony 4.3) or
its source. All the mismatches below had passed the tests of the time.

## Mismatches

### The clock is slewed, by far more than was allowed for

Freshness turns a switch's time into local time from the best round trip so far, less 1,000 ppm for drift. That is generous for
crystals. But `clock_getres(2)` says that `CLOCK_BOOTTIME` follows NTP's adjustments, and `chrony.conf(5)` sets the default
limit on slewing at 83,333 ppm.

The rate alone would cost 8 ms between two samples. The worse fault was that a sample was only ever replaced by one that gave a
*later* bound. A fast switch clock makes the old sample look better and better, so the error would grow for as long as the slew
lasted. A test with the switch's clock a twelfth fast showed 8.3 ms of error after one round, with the correct sample rejected.

| option | verdict |
| --- | --- |
| Allow 83,333 ppm | Adds up to 8 ms to every age, on every machine, for an event that is rare. |
| `CLOCK_MONOTONIC_RAW` | Is not slewed, but stands still during suspension, so a woken replica would call old totals fresh. |
| Drop the samples when a new round trip contradicts them | Chosen. It costs nothing otherwise. |

What remains: while a slew is that fast, an age can be understated by a round trip plus about 8 ms. `maxslewrate 400` on all
nodes keeps two clocks within the allowance.

### The kernel may refuse to segment

Datagrams leave in trains, by `UDP_SEGMENT`. The code took a refused send for a lost one, which repair would mend. But repairs
and snapshots go in trains too, so the refusal would repeat for ever. The `udp(7)` at hand does not describe the option, so this
comes from `udp_send_skb` in several kernel versions, and from trials in a network namespace on Linux 7.3.

| situation | in the source | tried here |
| --- | --- | --- |
| A segment exceeds the route's MTU, as in a tunnel | `EINVAL`, in later versions `EMSGSIZE` | `EMSGSIZE` at an MTU of 1,420 |
| A device without checksum offload | `EIO` in older versions | Sent, on a veth with `tx off` |
| An IPsec route | `EIO` | Not tried |
| 64 full segments | `EINVAL` in versions that count the headers | Sent |

The checksum case was the expected one, and it did not show on this kernel. The MTU did. On any of the three errors, the train now
goes out one datagram at a time, and the kernel fragments those if it must. Remembering the refusal for each peer would save a
failed call for each train, but would need a rule for forgetting it. The socket also leaves "don't fragment" off, so that a
path which filters ICMP does not swallow full frames. Tests cover an MTU of 1,280, and a socket that is refused segmentation. The
speed of this path was not measured; a cluster should still have an MTU of 1,500.

### Smaller ones

| belief | what the documentation says | change |
| --- | --- | --- |
| Writing a file is never interrupted. | `fsync(2)` and `posix_fallocate(3)` list `EINTR`. A witness would have failed for good. | They and `write` are retried. |
| Syncing a new folder's parent is enough, and always possible. | An entry is durable once its own directory is synced, and several levels may be new. A parent may be unreadable, or give `EINVAL` or `EROFS`. | Every ancestor that can be is synced once, at start. |
| A write that does not fit returns an error. | Past `RLIMIT_FSIZE` it also raises `SIGXFSZ`, which would end a program that embeds a witness. | The disk's threads block it. |
| Only the receive buffer can be too small. | `net.core.wmem_max` caps the send buffer, and these sends do not wait. | A full buffer puts the remedy in the status. Not tried on a real device. |
| `EVP_Cipher` is a plain way to encrypt a block. | Applications should not use it. | See [signatures.md](signatures.md). |
| The ExaBGP pipe can live in `/run/exabgp`. | Debian's unit makes that folder with mode 0750 for its own user, and systemd removes it at each stop. | The pipe needs a path outside it. |

### The child that writes an action

`vfork(2)` says that the parent also wakes when the child ends "abnormally, after delivery of a fatal signal". The code
started from "no error" for each write and did not look at how the child ended. A child that was killed alone therefore left
an action recorded as done that never was. Each write now counts as not made until the child says otherwise. The test lets
`SIGPIPE` kill it.

The notes that the child writes were believed in any file with this boot's id. They are dropped 5 s after the last record is
saved, but a backup taken sooner, or while actions keep coming, has them. Put back, it would claim a route that had long been
withdrawn, and the next attack on that prefix would get none. The header now has the file's inode and birth time. Expiry by
age was the other choice, but a note must last as long as an outage does.

## Beliefs that held

| subject | checked |
| --- | --- |
| `sendmmsg` | It takes 1,024 messages at most, and loses the error after a partial send. The loop starts again at the failed one. |
| `SO_RCVBUF`, `SO_SNDBUF` | The kernel reports twice what was set. `SO_RXQ_OVFL` counts from the socket's creation. |
| `UDP_GRO` | Tests send trains of several sizes and get each datagram back whole. The buffers hold 64 KiB. |
| `MADV_POPULATE_WRITE` | It needs Linux 5.14. Its failure is ignored, and pages then fault in on first use. |
| `EINTR` on sockets | Sends and receives never block. An interrupted `ppoll` is one more turn of the loop. |
| `fdatasync`, `rename` | `fdatasync` covers a file's size. A checkpoint is synced, renamed, and its folder synced before any log is deleted. A failed sync is never retried. |
| OpenSSL's GCM | The tags equal those of the documented interface. |
| intel-ipsec-mb 1.3, tags | Its SSE, AVX, AVX2 and AVX-512 managers each gave OpenSSL's tag for 1 to 1,472 bytes, with data, nonce and tag against unmapped pages. |
| The same, threads | Its README and header say nothing on sharing a manager. The direct calls are not given it, and four threads left its bytes unchanged. Each call does store to one global error word, which only the start-up reads. |
| The same, alignment | The header aligns `gcm_key_data` only if `LINUX` is defined. It is not, so `alignof` is 1, and the code's own `alignas(64)` is needed. |
| The same, errors | A failed self-test shows in `imb_get_errno`, which is checked. A direct call returns nothing, and fails only for a null pointer or a length out of range. A null plaintext of length 0 passes its checks. |
| A second socket on a node's address | `udp(7)`: a connected socket may still name other destinations. Both sockets need `SO_REUSEADDR` only at `bind`. Between that and `connect` the second can be given others' datagrams, which are lost; this happens only at start. |
| libpcap | 0 from `pcap_next_ex` means no frame yet, and `PCAP_ERROR_BREAK` the end of a file. Positive results of `pcap_activate` are warnings. `ps_ifdrop` may always be 0, so no drops is not proof of none. |
| sFlow | A frame's length includes the checksum and whatever else was stripped, and the parser subtracts that. This was read in other implementations' quotations of the version 5 text, not in the original. |
| ExaBGP 4.2.21 | It answers each command unless `api.ack` is off, and nothing here reads answers. The manual turns it off. |

## Still assumed

- A disk that reports a sync has kept the data. No test cuts real power.
- Reserving the spool's blocks keeps a full disk from faulting a write to its mapping. On a copy-on-write file system that may
  not hold, and the replica would die of `SIGBUS`. A replica needs no data folder, so leave it out there.
- The child of `vfork` calls `write` and stores to memory. POSIX leaves that undefined, and Linux and glibc allow it.
- That the kernel prefers an unconnected socket to one connected elsewhere is in no manual page. Every cluster of 32 ports
  or more depends on it, so the history checker would show a change.
- A folder that is put back by overwriting its files in place, or by rolling back the file system with no reboot, keeps its
  inodes. Its old notes are believed.
- No process is copied while it runs. See [signatures.md](signatures.md).
