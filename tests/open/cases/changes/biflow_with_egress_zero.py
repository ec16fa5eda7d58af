"""P1, P9: a router's traffic is counted, or it is reported.

Trigger: a probe on a border port sends biflows under RFC 5103. It names that port as the ingress. Its template has an
egress too, which it leaves at 0, for unknown. The answers are three times the limit.
Result: the answers are in no total and raise no alert, and detection is `full`.
With --control the template has no egress.
"""
from flowrig import BYTES, CLIENT, CONTROL, HOST, INPUT, KEYS, OTHER, OUTPUT, PACKETS, REVERSE, SOURCE, TIMES, TO
import flowrig

flowrig.ROUTER = flowrig.ROUTER.replace('"all"', "[3]")
site = flowrig.Site("sampling = 1", "detect_within_ms = 30000")
fields = [field for field in KEYS if not (CONTROL and field[0] == OUTPUT)]
router = flowrig.Router(fields=fields + TIMES[10] + [(REVERSE + BYTES, 8), (REVERSE + PACKETS, 8)])
sent = 0
for turn in flowrig.ticks(12):
    router.templates()
    router.flow(7, {TO: OTHER, INPUT: 3, OUTPUT: 0})
    if turn >= 20:
        answers = {REVERSE + BYTES: 300_000, REVERSE + PACKETS: 3000}
        router.flow(7, {SOURCE: HOST, TO: CLIENT, INPUT: 3, OUTPUT: 0, **answers})
        sent += 3000
state, faults, alerts = site.state(), site.faults(), len(site.get("alerts")["alerts"])
got = site.packets()
site.packets(flowrig.OTHER_NET) or flowrig.give_up("the probe is not counted at all")
flowrig.verdict(
    got != sent and not faults,
    f"expected {sent} packets, or a report; got {got}, {alerts} alerts, detection {state}, faults {faults}",
)
