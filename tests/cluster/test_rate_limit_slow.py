"""An ExaBGP that sends slowly still sends the changes of one route in order."""

import time

from harness import eventually
from test_exabgp import WIDE, announcing, started  # noqa: F401
from test_orders import order
from test_routers import site  # noqa: F401


def test_a_ban_soon_after_its_unban_reaches_the_router(site, up):  # noqa: F811
    site.add("rate-limit 2;")
    site.start()
    replica = up(prefixes=[WIDE], rules=announcing(site.exabgp.pipe)).replicas[0]
    old, new = ([f"198.18.{net}.{host}/32" for host in range(3)] for net in (1, 2))
    for host in old:
        order(replica, "ban", host)
    eventually(site.has, *old)
    for again, other in zip(old, new):
        order(replica, "ban", other)
        order(replica, "unban", again)
        time.sleep(0.1)
        order(replica, "ban", again)
        time.sleep(1.3)
    # Once the router has this one, it has been sent every earlier change.
    time.sleep(3)
    order(replica, "ban", "198.18.3.1/32")
    eventually(site.has, *old, *new, "198.18.3.1/32")
