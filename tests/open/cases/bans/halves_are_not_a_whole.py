"""Promise A23: a diverted prefix is inside bannable, and is not wholly allowed.
Trigger: allow lists both halves of one /24, and bannable lists both halves of another. Each /24 is diverted by hand.
Result: the wholly allowed /24 is diverted, and the wholly bannable one is refused. The control lists the /24s
themselves."""
import json
from ban_site import LIMIT, ROUTES, SCRUB, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    def parts(third):
        return [f"10.0.{third}.0/24"] if CONTROL else [f"10.0.{third}.0/25", f"10.0.{third}.128/25"]

    site = Site(
        root,
        LIMIT
        + f"allow = {json.dumps(parts(1))}\nbannable = {json.dumps(['10.0.1.0/24', *parts(2)])}\n"
        + ROUTES
        + SCRUB,
    ).up()
    codes = [site.order("ban", f"10.0.{third}.0/24", response="scrub")[0] for third in (1, 2)]
    sleep(2)
    return (
        codes != [409, 200],
        f"expected 409 for the allowed /24 and 200 for the bannable one; got {codes}, and routes {site.hops()}",
    )


run(main)
