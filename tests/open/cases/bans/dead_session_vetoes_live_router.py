"""Promises A10 and A12: every actor announces every route. Only a route of your own is left alone.
Trigger: ExaBGP has a second neighbor, whose session is down, and a static route for a /24 to that neighbor alone.
The /24 is diverted.
Result: the live router, which has no route of yours, never gets the diversion. In the control the static route is
for another /24."""
from ban_site import LIMIT, ROUTES, SCRUB, Site, until
from actions_rig import CONTROL, run
from nodes import sleep

SECOND = """neighbor 127.0.0.3 {{
  router-id 198.51.100.10;
  local-address 127.0.0.10;
  local-as 65001;
  peer-as 65001;
  family {{ ipv4 unicast; }}
  static {{ route {} next-hop 192.0.2.77; }}
}}
"""


class TwoRouters(Site):
    def configure_exabgp(self, i, pipe):
        super().configure_exabgp(i, pipe)
        with open(self.root / f"exabgp{i}.conf", "a") as conf:
            conf.write(SECOND.format("10.0.9.0/24" if CONTROL else "10.0.1.0/24"))


def main(root):
    site = TwoRouters(root, LIMIT + ROUTES + SCRUB).up()
    answer = site.order("ban", "10.0.1.0/24", response="scrub")
    routed = until(site.hops, 22)
    site.must("ban", "10.0.2.7")
    sleep(6)
    return (
        not routed,
        (
            f"expected the diversion at the live router within 22 s; it came: {routed}; {answer}; after another ban the"
            f" router has {site.hops()}"
        ),
    )


run(main)
