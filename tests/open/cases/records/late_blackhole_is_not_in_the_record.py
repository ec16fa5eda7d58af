"""Promise H3: a record has the actions that were taken.
Trigger: with room for one route, a victim's ban waits behind a ban by hand. That is lifted 10 s after the flood, and
the victim is blackholed.
Result: its record never shows the blackhole. In the control the other ban is lifted during the flood."""
from record_site import LIMIT, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + '[actions.exabgp]\npipe = "commands"\nmax_announcements = 1\n', speakers=(0, 1, 2)).up()
    site.must("ban", "10.0.2.7")
    sender = site.flood("10.0.1.7", 5000)
    sleep(3)
    if not CONTROL:
        sender.kill()
        sleep(10)
    site.must("unban", "10.0.2.7")
    assert until(lambda: site.routes() == ["10.0.1.7/32"], 10), site.routes()
    sender.kill()
    sleep(5)
    actions = [action["action"] for one in site.ended() for action in one["actions"]]
    return "blackhole" not in actions, f"expected the blackhole that the router holds; got the actions {actions}"


run(main)
