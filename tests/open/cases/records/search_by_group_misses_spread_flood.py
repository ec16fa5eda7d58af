"""Promise H1: `group` finds the attacks inside the group's prefixes.
Trigger: a customer has half of a tracked /24, and a flood is spread over that half alone.
Result: the customer's report says "No attacks". In the control the flood is on one of its addresses."""
import json
from record_site import LIMIT, Site, group
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + group("acme", "10.0.1.128/25", host_pps=50000)).up()
    site.burst("10.0.1.130" if CONTROL else "10.0.1.128/25", 5000, 3)
    named = [one["address"] for one in site.ended(prefix="10.0.1.128/25")[0]["victims"]]
    found = json.loads(site.must("attacks", "--group", "acme", "--json"))["attacks"]
    return not found, f"expected the attack whose record names {named[:3]}; got {len(found)} attacks for the group"


run(main)
