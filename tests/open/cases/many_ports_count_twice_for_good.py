"""200 routers of 48 ports send the same samples to two replicas. Everything counts twice for good, and 0.7 of the
limit is flagged.

In the control the same routers and traffic use 8 ports each. The limit is set only once the replicas have had 16 s
to find each other."""
import time

from inputs_site import CONTROL, Exporter, Site, Stream, udp, verdict


ROUTERS, PORTS, RATE, PER_S = 200, 8 if CONTROL else 48, 100, 1500
site = Site()
site.init(
    ["10.0.0.0/24"],
    "[detect]\npps = 9000000",
    "\n".join(f'[[input]]\nreplicas = [{i}]\nsflow = "127.0.0.{21 + i}:6343"' for i in range(2)),
    replicas=2,
)
site.start()
routers, frame, sent = [Exporter(i) for i in range(ROUTERS)], udp("10.0.0.1"), [0]


def send() -> None:
    turn, which = divmod(sent[0], ROUTERS)
    sent[0] += 1
    router = routers[which]
    datagram = router.datagram([router.sample(frame, RATE, 100 + (turn * 7 + i) % PORTS) for i in range(7)])
    for replica in (21, 22):
        router.socket.sendto(datagram, (f"127.0.0.{replica}", 6343))


Stream(send, PER_S)
time.sleep(16)
site.rules(f"[detect]\npps = {round(PER_S * 7 * RATE / 0.7)}")
site.run("reload")
total, before = site.total("10.0.0.0/24")[1], sent[0]
time.sleep(5)
times = (site.total("10.0.0.0/24")[1] - total) / (sent[0] - before) / 7 / RATE
print(site.detection(), "status names the twins:", "same samples" in site.run("status").stdout)
verdict(
    times > 1.1,
    f"the total grows {times:.2f} times as fast as the traffic; {len(site.alerts())} alerts at 0.7 of the limit",
)
