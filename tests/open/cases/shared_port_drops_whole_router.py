"""A router sends port 1's samples to two replicas, and port 2's only to the second. That replica stands back from
the whole router, so port 2's traffic is counted nowhere, and a flood there is missed with `full`.

In the control port 1's samples go only to the second replica."""
import time

from inputs_site import CONTROL, Exporter, Site, udp, verdict


RATE, LIMIT = 100, 200_000
site = Site()
site.init(
    ["192.0.2.0/24", "203.0.113.0/24"],
    f'[detect]\npps = {LIMIT}\n[[group]]\nname = "big"\nprefixes = ["203.0.113.0/24"]\npps = 10000000',
    "\n".join(f'[[input]]\nreplicas = [{i}]\nsflow = "127.0.0.{21 + i}:6343"' for i in range(2)),
    replicas=2,
)
site.start()
router, to_first, victim, other = Exporter(1, 1), Exporter(1, 0), udp("192.0.2.7"), udp("203.0.113.7")


def send(seconds: float, of_port_2: int) -> int:
    start = time.monotonic()
    for turn in range(int(seconds * 500)):
        time.sleep(max(0, start + turn / 500 - time.monotonic()))
        shared = [router.sample(other, RATE, 1) for _ in range(15)]
        router.send(shared + [router.sample(victim, RATE, 2) for _ in range(of_port_2)])
        if not CONTROL:
            to_first.send(shared)
    return int(seconds * 500) * of_port_2 * RATE


send(4, 1)
before, sent, states = site.total("192.0.2.0/24")[1], 0, []
for _ in range(4):
    sent += send(1, 15)
    states.append(site.detection(1)["state"])
time.sleep(0.2)
counted, alerts = site.total("192.0.2.0/24")[1] - before, site.alerts()
print(site.detection(1), site.get("status", 1)["problems"])
verdict(counted < sent / 2, f"{counted} of {sent} packets counted, {len(alerts)} alerts, states {states}")
