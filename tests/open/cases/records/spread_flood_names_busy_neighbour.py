"""Promise D15: `victims` are the attacked addresses.
Trigger: a web server has had 400 pps for seconds. Then 5,000 pps are spread over the other half of its /24.
Result: the report's only victim is the web server, which got none of the flood. In the control it is in another /24."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep
from traffic import WEB


def main(root):
    site = Site(root, LIMIT).up()
    site.flood("10.0.2.5" if CONTROL else "10.0.1.5", 400, **WEB)
    sleep(4)
    site.burst("10.0.1.128/25", 5000, 3)
    attack = site.ended(prefix="10.0.1.0/24")[-1]
    named = [one["address"] for one in attack["victims"]]
    return "10.0.1.5" in named, f"expected only addresses in 10.0.1.128/25, or none; got {named[:4]}"


run(main)
