"""Promise: traffic that is sampled both ways counts once, and no ban rests on a guessed direction (I9, A2).
Trigger: a router samples both ways, and traffic at 0.8 of the limit leaves by the trunk on which it came.
Result: both samples pass for arrivals. The total doubles, the host is banned, and no fault is reported."""
import time

from inputs_site import CONTROL, Exporter, Site, Stream, udp, verdict

OUTPUT = 2 if CONTROL else 1


def sample(port):
    data = exporter.sample(udp("10.0.1.9", 500), 20, port)
    return data[:28] + (1).to_bytes(4, "big") + OUTPUT.to_bytes(4, "big") + data[36:]


site = Site()
rules = '[detect]\npps = 10000\n[actions]\njson_lines = "bans.jsonl"'
site.init(["10.0.1.0/24"], rules, '[[input]]\nsflow = "127.0.0.21:6343"')
site.start()
exporter = Exporter()
stream = Stream(lambda: exporter.send([sample(1), sample(OUTPUT)]), 400)
time.sleep(12)
bans, causes = site.bans(), site.detection()["causes"]
stream.per_second = 0
time.sleep(0.5)
total = site.total("10.0.1.0/24")[1]
verdict(
    bool(bans), f"expected about {20 * stream.sent} packets and no ban; got {total}, {bans}, and the causes {causes}"
)
