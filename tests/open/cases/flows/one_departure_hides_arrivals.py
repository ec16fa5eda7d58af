"""Promise: I12, I17. Only a departure is left out, and only where its arrival counts.
Trigger: a router measures both ways. The first record that the replica hears for a port is a departure of one
packet, to another prefix.
Result: every arrival at that port that had begun by then is left out, with a flood, in silence. The control leaves
out the departure."""
from flowrig import CONTROL, DIRECTION, INPUT, OTHER, OUTPUT, Router, Site, TO, ticks, verdict

site, router = Site("sampling = 1"), Router(more=[(DIRECTION, 1)])
for turn in ticks(11):
    router.templates()
    router.flow(1, {TO: OTHER, INPUT: 7})
    if turn == 30 and not CONTROL:
        router.flow(1, {TO: OTHER, DIRECTION: 1, OUTPUT: 3})
    if turn == 70:
        router.flow(5_000_000, age=5)
faults, total = site.faults(), site.packets()
verdict(total != 5_000_000, f"expected 5,000,000 packets and a ban; got {total:,}, bans {site.bans()}, faults {faults}")
