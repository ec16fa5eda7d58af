"""Promise: I17. Each half of an RFC 5103 biflow counts for its own destination.
Trigger: a router reports each connection once, as a biflow with its ports and direction. One connection was opened
from outside, and the rest from inside.
Result: every answer to the inside is left out as a repeat, and 100,000 pps is missed in silence. The control has no
connection from outside."""
from flowrig import (
    BYTES,
    CLIENT,
    CONTROL,
    DIRECTION,
    HOST,
    INPUT,
    OTHER,
    OUTPUT,
    PACKETS,
    REVERSE,
    Router,
    SOURCE,
    Site,
    TO,
    ticks,
    verdict,
)

site, router = Site("sampling = 1"), Router(more=[(DIRECTION, 1), (REVERSE + BYTES, 8), (REVERSE + PACKETS, 8)])
router.templates()
if not CONTROL:
    router.flow(1, {SOURCE: "100.64.7.7", TO: OTHER, INPUT: 1, OUTPUT: 3})
for turn in ticks(7):
    router.flow(1, {TO: OTHER, INPUT: 4, OUTPUT: 3})
    router.flow(
        10, {SOURCE: HOST, TO: CLIENT, INPUT: 2, OUTPUT: 1, REVERSE + PACKETS: 10_000, REVERSE + BYTES: 1_000_000}
    )
faults, total = site.faults(), site.packets()
verdict(total != 700_000, f"expected 700,000 packets and a ban; got {total:,}, bans {site.bans()}, faults {faults}")
