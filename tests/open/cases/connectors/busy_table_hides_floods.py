"""P8 and P9: a flood is flagged, its alert ends, and `status` gives a rate from which a flood is sure to be flagged.

A router reports 100,000 prefixes by flow records, each steadily at under a quarter of its limit. A flood of three times
the limit in many short flows is never flagged, and the alert of a larger one never ends. With --control the prefixes
are at a twentieth of the limit, in as many records, and all is well.
"""

import random
import socket
import struct

from routed_site import CONTROL, PREFIXES, FlowRouter, Site, now, run, sleep, until

BUSY, LIMIT, TIMEOUT_S, USUAL_SHARE = 100_000, 10_000, 10, 0.05 if CONTROL else 0.25
RULES = f"[detect]\npps = {LIMIT}\ndetect_within_ms = 60000\n"


def record(to, packets, first_ms, last_ms):
    fields = (400 * packets, packets, 17, 0, 123, 5000, 1, 2, first_ms, last_ms)
    return struct.pack("!I4s2Q2B2H2I2Q", random.getrandbits(31), to, *fields)


class BusyRouter(FlowRouter):
    """The floods come from forged sources, so each of their flows is short, and waits for the inactive timeout."""

    sent, due, floods = 0, 0.0, {}

    def measure(self, step):
        super().measure(step)
        self.due += step * BUSY / TIMEOUT_S
        ms, packets = int(self.clock() * 1000), int(0.95 * TIMEOUT_S * USUAL_SHARE * LIMIT)
        while self.sent + 25 <= self.due:
            hosts = (struct.pack("!I", (16 << 24) + ((self.sent + i) % BUSY << 8) + 9) for i in range(25))
            self.send_set(256, b"".join(record(to, packets, ms - 950 * TIMEOUT_S, ms) for to in hosts), 25)
            self.sent += 25
        for to, pps in self.floods.items():
            self.send_set(256, record(socket.inet_aton(to), round(pps * step), ms - 5000, ms - 4990), 1)


def main(root):
    router = BusyRouter(1, 0, TIMEOUT_S)
    busy = [f"{16 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24" for i in range(BUSY)]
    site = Site(root, RULES, [router], prefixes=PREFIXES + busy).up()
    sleep(15)
    router.floods, start, states = {"10.0.1.7": 3 * LIMIT, "10.0.2.7": 100 * LIMIT}, now(), []
    while now() < start + 40:
        states.append(site.get("status")["detection"])
        sleep(0.5)
    router.floods = {}
    flagged = {alert["prefix"] for alert in site.alerts()}
    pps = site.get("totals?prefix=10.0.1.0/24")["totals"][0]["packets"] / (now() - start)
    assert pps > 2.5 * LIMIT and "10.0.2.0/24" in flagged, f"{pps} pps were counted, and {flagged} flagged"
    has_ended = until(lambda: not site.get("alerts")["active"] or sleep(0.5), 45)
    sure = [state["sure"]["packets_per_s"] for state in states if state["state"] == "full"]
    print("".join(state["state"][0] for state in states), {cause for state in states for cause in state["causes"]})
    is_missed = "10.0.1.0/24" not in flagged
    fate = "missed" if is_missed else "flagged"
    return is_missed or not has_ended, (
        f"expected a flag for 40 s of {pps:,.0f} pps, and alerts that end; it was {fate},"
        f" detection was full at {len(sure)} of {len(states)} looks, with a sure rate of {max(sure, default=0):,.0f}"
        f" pps, and the alerts had{' not' * (not has_ended)} ended within 45 s"
    )


run(main)
