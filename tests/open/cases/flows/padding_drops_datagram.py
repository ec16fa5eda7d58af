"""Promise: I12. Flow records are counted.
Trigger: a set is padded to 8 bytes with 6 bytes that are not zero. The standard only recommends zeros.
Result: the whole datagram is dropped, and 100,000 pps is missed. The control pads with zeros."""
from flowrig import CONTROL, Router, Site, ticks, verdict

site, router = Site("sampling = 1"), Router()
for turn in ticks(5):
    router.templates()
    router.send(router.set(256, router.record(10_000) + (b"\0" if CONTROL else b"\x5a") * 6), 1)
faults, total = site.faults(), site.packets()
verdict(total != 500_000, f"expected 500,000 packets; got {total:,}, bans {site.bans()}, faults {faults}")
