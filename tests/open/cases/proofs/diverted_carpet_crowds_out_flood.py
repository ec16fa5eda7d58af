"""Promises A2 and A7: a host that passes its limit is banned, and victims share a diversion.
Trigger: flow records show a carpet on 4,608 hosts of one customer, which gets one diversion. A host of another
customer is then flooded. Result: it is not banned, though only one ban stands. The control has 3,000 hosts."""
import threading

from ban_site import SCRUB, FlowSite, group, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    rules = '[detect]\npps = 100000000\n[actions]\njson_lines = "lines"\n' + SCRUB.replace("v4 = 24", "v4 = 19")
    rules += group("one", "10.1.0.0/19", response="scrub", host_pps=100) + group("two", "10.0.2.0/24", host_pps=100)
    site = FlowSite(root, rules, speakers=(), more_prefixes=["10.1.0.0/19"]).up()
    flows = [(f"10.1.{i // 256}.{i % 256}", 1000, 1) for i in range(3000 if CONTROL else 4608)]

    def export():
        while True:
            for i in range(0, len(flows), 30):
                site.export(*flows[i:][:30])
                sleep(27 / len(flows))

    site.idle(2)
    threading.Thread(target=export, daemon=True).start()
    assert until(lambda: site.bans() == ["10.1.0.0/19"], 15), site.bans()
    sleep(7)
    flows.append(("10.0.2.7", 50000, 1))
    seen = [sleep(1) or site.bans() for _ in range(12)]
    marks = "".join("?" if bans is None else "B" if "10.0.2.7/32" in bans else "-" for bans in seen)
    said = [line for line in site.problems() if "Actions" in line]
    return set(marks[5:]) != {"B"}, f"expected a ban (B) each second; got {marks} (? is no list); status: {said}"


run(main)
