"""Promise H1: `count` gives the latest so many attacks.
Trigger: with confirm_ms = 5000, a weak flood begins, and a second later a strong one, which is proved first.
Result: `--count 1` gives the older attack, which the whole list puts second. In the control both floods are strong."""
from record_site import ACTIONS, LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ACTIONS + "confirm_ms = 5000\n").up()
    first = site.flood("10.0.1.7", 20000 if CONTROL else 1800, catch_up=0.02)
    sleep(1)
    site.burst("10.0.2.7", 20000, 5)
    first.kill()
    whole, latest = ([one["victim"] for one in found] for found in (site.ended(), site.attacks(count=1)))
    return latest != whole[:1], f"expected the first of {whole}; got {latest}"


run(main)
