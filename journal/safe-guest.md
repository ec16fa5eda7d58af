# The library as a guest, and what the host's tools do not say

This covers bugs 3005 to 3007, 3011 to 3015, 3026, 3027, 3029 and 3030, which models found in 0.6.1 with one script each. In each, the code trusted its surroundings to be like the tests'.

## Signals (3012)

`start_thread` blocks signals in the caller, starts the thread, and restores the mask. A thread that blocked them itself could be hit first. The six signals of a thread's own faults stay open, or the kernel would skip the program's crash handler.

## `fork` (3013)

Adds in a child were lost, and calls hung on locks whose holders were not there. These options were weighed on paper, and none was timed.

| option | verdict |
| --- | --- |
| Compare `getpid()` in each call | It is a system call, which an adder may not make. |
| Test a global flag in `add` | It adds a load and a branch to each packet. |
| Put adders in `MADV_WIPEONFORK` pages | It costs nothing, and also covers `_Fork` and a raw `clone`. But it cannot close a socket or settle a future. |
| Start the threads again in the child | Two processes would publish as one life. |
| `pthread_atfork` hooks | Chosen. The child sets each adder's number of keys to zero, so the range check that `add` already makes refuses it. |

Every other call goes through a `ProcessBound` pointer, so a method that is added later is covered without anybody thinking of it.

Two more faults of the kind turned up. A child kept the node's port and folder taken after the node had ended, and a future from before the fork never became ready. With the sockets closed in the child, the signer's own fork hook could go.
`_Fork` and a raw `clone` run no hooks. After those a threaded program may call only functions that are safe in a signal handler anyway.

## Temporaries (3015)

Overloads for rvalues looked sufficient, and are not. The `->` of a temporary `std::optional` gives an lvalue, so `read(keys)->even_if_stale()` would still dangle. Always returning by value would make `even_if_stale()[i]` copy the vector each time, and a reference to one total dangle.
So `read` gives an optional of our own, whose `->` keeps a temporary a temporary. It converts to the standard one, so existing callers compile.

## The first catch-up (3014)

With updates, `on_snapshot` came only if a snapshot happened to be needed, and then before a read could succeed. With sums, the proof that makes totals readable could follow the last rollup that changed them. Both now call the observer when a shard becomes readable.
One call after the last shard was rejected, since a dead shard would then hide the others from a mirror.

## The example limiter (3030)

It took a stale total for a lower bound, which is true, and a difference of two for one too, which is not. It now goes by the age. Without current totals, each gateway keeps to an equal part of the limit.

## The host's clock (3005)

A far host that was 20 ms off, with `esterror` at 0, overruled a round trip that was right.

| evidence | verdict |
| --- | --- |
| `esterror` above zero | It ends the script's case only. The figure is a daemon's jitter, and a lopsided path to the time server does not show in it. |
| `maxerror` as it stands | It is a real bound, but the kernel adds 500 µs a second. A minute after a poll, the best clock would be 30 ms in doubt. |
| `maxerror` as the daemon wrote it | Chosen. A poll shows as a value that has not grown by the kernel's steps. The offset that is yet to be slewed is added, and a millionth of the time since. |

Until a node has seen a poll, it uses the estimate, and states any disagreement with the round trip as its error. A daemon that writes zero for both figures is not believed at all.
The tests play the kernel, and the script preloads a shim. No real time daemon was run.

## Captures (3006, 3027)

A veth counts a frame over its MTU in `rx_dropped`, which libpcap does not read. Adding that counter as it is would have been wrong. With a packet socket open on Linux 7.3, ten frames of each kind gave these counts:

| frames, none of them too large | `rx_dropped` |
| --- | --- |
| IP, MPLS, PPPoE, LLDP or ARP, with no tag | 0 |
| IP behind one VLAN tag | 0 |
| MPLS behind a tag, or IP behind two | 10 |

So a mirror of such a trunk would have read as blind for good. `PortDrops` takes the captured frames of those kinds off the count. At the ports below a bridge or VLAN nothing is captured, so there it ignores fewer than 20 drops between two looks.
No real network card was tried. One that counts a loss only in its own `ethtool -S` figures still goes unseen.

libpcap gives a file's unsigned seconds a sign, and we clamped them to zero. They are now taken as 32 bits.

## ExaBGP (3007, 3011, 3026)

With acknowledgments off, silence passed for success. A round of commands now ends with ExaBGP's list in that case, and a route that is missing from it, or still in it, is an error.

A range of neighbours is listed as one more neighbour that never has a session. Leaving it out would have hidden two worse faults, which a trial with two GoBGP routers in one range showed on ExaBGP 4.2.21.
They share one queue of changes, so one router got all four bans and the other none. And a router that disconnects is no longer listed, going by ExaBGP's source. The bridge now remembers each range's routers, and reports both.

Nothing can withdraw a route over a dead session, so with graceful restart `status` can only warn. An actor whose ExaBGP has ended cannot ask what was offered, and may itself have restarted, so it always warns.
