"""Promise A10: the list of bans shows the routes that ExaBGP has accepted.
Trigger: api.ack is off. ExaBGP has a live session for IPv4, and a dead one for IPv6. An IPv6 host is banned, and
then an IPv4 host.
Result: the router has the IPv4 blackhole, but the order and the list say that there is no route. The control bans in
the other order."""
import os

from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


class TwoRouters(Site):
    def configure_exabgp(self, i, pipe):
        super().configure_exabgp(i, pipe)
        conf = self.root / f"exabgp{i}.conf"
        text = conf.read_text().replace("ipv6 unicast; ipv4 flow; ipv6 flow; ", "")
        conf.write_text(
            text + text[text.index("neighbor ") :].replace("127.0.0.1 ", "127.0.0.3 ").replace("ipv4", "ipv6")
        )


def main(root):
    os.environ["exabgp_api_ack"] = "false"
    site = TwoRouters(root, LIMIT + ROUTES).up()
    for address in ("10.0.1.7", "2001:db8::7")[:: 1 if CONTROL else -1]:
        site.order("ban", address)
        sleep(3)
    assert until(site.hops, 10), "the router got no route"
    shown = until(lambda: site.ban_of("10.0.1.7/32")["blackholed"], 22)
    return not shown, f"expected blackholed: true, as the router has {site.hops()}; got {site.ban_of('10.0.1.7/32')}"


run(main)
