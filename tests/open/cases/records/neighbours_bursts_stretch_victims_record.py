"""Promise H2: a victim's record describes that address's own flood, from its start to its end.
Trigger: a host gets 40 times the limit for 3 s. Then its neighbour gets a small burst each second, for 15 s.
Result: the host's record lasts 18 s. In the control the bursts are in another /24."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    site.burst("10.0.1.7", 40000, 3)
    for _ in range(15):
        sleep(0.95)
        site.send("10.0.2.9" if CONTROL else "10.0.1.9", 3000, 100)
    found = [(one["victim"], one["duration_ms"]) for one in site.ended()]
    return dict(found)["10.0.1.7"] > 6000, f"expected 10.0.1.7 to have a record of 3 s; got {found}"


run(main)
