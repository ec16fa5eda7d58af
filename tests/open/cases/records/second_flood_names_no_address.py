"""Promises D15 and H3: a record's `victims` are the attacked addresses.
Trigger: four hosts get 0.75 of the limit each, while another host of their /24 gets five times the limit.
Result: the record of the four names no address, and its row in `tallycast attacks` has no victim or kind.
In the control the other host is in another /24."""
from record_site import DNS, LIMIT, Site
from actions_rig import CONTROL, run
from traffic import ETHERNET, packet


def main(root):
    site = Site(root, LIMIT).up()
    victim = site.flood("10.0.2.7" if CONTROL else "10.0.1.7", 5000)
    site.burst("", 3000, 4, frames=[ETHERNET + packet(f"10.0.1.{host}", **DNS) for host in range(128, 132)])
    victim.kill()
    (rest,) = [one for one in site.ended() if one["victim"] is None and one["prefix"] == "10.0.1.0/24"]
    return not rest["victims"], f"expected 10.0.1.128 to 10.0.1.131; got {[one['address'] for one in rest['victims']]}"


run(main)
