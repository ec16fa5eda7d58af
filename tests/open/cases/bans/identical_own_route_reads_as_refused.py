"""Promises A10 and A11: a route with a ban's own next hop, origin and communities counts as that ban's.
Trigger: ExaBGP already has such a route for a host, which is then banned.
Result: the router has the blackhole, but the answer and the list say that there is no route. In the control the
route is for another host."""
from ban_site import DISCARD, LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, run


class OwnRoute(Site):
    def configure_exabgp(self, i, pipe):
        super().configure_exabgp(i, pipe)
        route = f"route 10.0.1.{8 if CONTROL else 7}/32 next-hop {DISCARD} community [ 65535:666 ] origin igp;"
        conf = self.root / f"exabgp{i}.conf"
        conf.write_text(conf.read_text().replace("  api {", f"  static {{ {route} }}\n  api {{"))


def main(root):
    site = OwnRoute(root, LIMIT + ROUTES).up()
    answer = site.order("ban", "10.0.1.7")
    shown = until(lambda: site.ban_of("10.0.1.7/32")["blackholed"], 21)
    assert site.hops().get("10.0.1.7/32") == DISCARD, site.hops()
    return not shown, f"expected blackholed: true, as the router has the blackhole; got {shown} after {answer}"


run(main)
