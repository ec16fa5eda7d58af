"""Promise A13: when an actor dies, the others keep the routes out.
Trigger: takeover_ms is 40000. One of three actors is killed, and a prefix is added a moment later.
Result: the two live actors stop renewing, and every route goes after 15 s. The control adds no prefix."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, replica, run


def main(root):
    site = Site(root, LIMIT + "[actions]\ntakeover_ms = 40000\n" + ROUTES, speakers=(0, 1)).up()
    site.must("ban", "10.0.1.7")
    assert until(site.hops, 10), "nothing was banned"
    site.kill(replica(2))
    if not CONTROL:
        site.must("prefixes", "add", "10.9.0.0/24")
    lost = until(lambda: not site.hops(), 25)
    code, answer = site.call(replica(3), "/v1/bans", timeout=15)
    return (
        lost,
        (
            f"expected the route to stay; the router has {site.hops()}, and /v1/bans gives"
            f" {code} {answer.get('error', '')}"
        ),
    )


run(main)
