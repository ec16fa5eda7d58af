"""A router sends its sFlow to two replicas. When the one with the lower id starts again, both count for a moment,
and 0.7 of the limit raises an alert.

In the control the router sends only to the replica that is restarted."""
import time

from inputs_site import CONTROL, Exporter, Site, Stream, udp, until, verdict


RATE, LIMIT = 256, 1_024_000
site = Site()
site.init(
    ["192.0.2.0/24"],
    f"[detect]\npps = {LIMIT}\nhold_ms = 500",
    "\n".join(f'[[input]]\nreplicas = [{i}]\nsflow = "127.0.0.{21 + i}:6343"' for i in range(2)),
    replicas=3,
)
site.start()
router, frame = Exporter(), udp("192.0.2.7")


def send() -> None:
    datagram = router.datagram([router.sample(frame, RATE) for _ in range(7)])
    for replica in range(1 if CONTROL else 2):
        router.socket.sendto(datagram, (f"127.0.0.{21 + replica}", 6343))


stream = Stream(send, 100)
time.sleep(3)
stream.per_second = 0.7 * LIMIT / RATE / 7
time.sleep(3)
before = len(site.alerts(2))
for _ in range(3):
    site.nodes["replica", 0].terminate()
    site.nodes["replica", 0].wait()
    time.sleep(4)
    site.spawn("replica", 0)
    until(site.ready, 10)
    time.sleep(3)
alerts = site.alerts(2)
verdict(
    len(alerts) > before,
    f"{before} alerts before, and {len(alerts) - before} in 3 restarts, peaks "
    f"{[round(a['peak']['packets_per_s'] / LIMIT, 2) for a in alerts]} of the limit",
)
