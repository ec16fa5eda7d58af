"""Promise U1: an order that falls short, such as a ban with no route, says why in `warning`.
Trigger: a /22 is diverted as four /24s. ExaBGP has a static route for the first, which no ban replaces.
Result: the answer lists all four as announced, with no warning. In the control the static route is for the last, and
there is one."""
from ban_site import LIMIT, ROUTES, SCRUB, SCRUBBER, Site
from actions_rig import CONTROL, run
from nodes import sleep


class OwnRoute(Site):
    def configure_exabgp(self, i, pipe):
        super().configure_exabgp(i, pipe)
        conf = self.root / f"exabgp{i}.conf"
        conf.write_text(
            conf.read_text().replace(
                "  api {", f"  static {{ route 10.0.{7 if CONTROL else 4}.0/24 next-hop 192.0.2.77; }}\n  api {{"
            )
        )


def main(root):
    site = OwnRoute(root, LIMIT + ROUTES + SCRUB).up()
    code, answer = site.order("ban", "10.0.4.0/22", response="scrub")
    sleep(3)
    diverted = list(site.hops().values()).count(SCRUBBER)
    return (
        code == 200 and diverted < 4 and "warning" not in answer,
        f"expected a warning, as {diverted} of 4 are diverted; got {code} {answer}",
    )


run(main)
