# 16503. A flood behind MPLS passes whole, while its victim's clients are dropped

Status: fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

A policed host got ten times its limit in a pseudowire, or behind one label with IPv4 options. All of it passed, and plain clients lost 80 to 90%. By reading, the same held for five VLAN tags, VN-Tags, 802.1ah, nine labels, labelled IPv6 outside 2000::/3, and a policed kind behind nine IPv6 extensions.

## Cause

The replica and the program in the kernel each had their own reader of headers. The kernel's gave up on whatever it was unsure of, and its test allowed that. The share was worked out from all that was counted, and fell on only what could be dropped.

## Fix

Both now find a frame's packet by the same code, in `kernel/link_headers.hpp`, which is compiled for each. The kernel follows as many IPv6 extensions as a record can hold. The stricter test then found one more way through: a chain of extensions that never ends counted under `fragment = false`, and was not dropped.

The replica's parser now stops after 64 tags and labels, and reports such a frame as unreadable. The cost for each frame was not timed, and the kernel's checker was tried only on the machine's own kernel.

## Test

`KernelProgram.PolicesByTheRuleThatTheReplicasParserFinds` now draws every wrapping, and demands the same verdict for damaged frames too. It failed at all three hooks before the fix.
