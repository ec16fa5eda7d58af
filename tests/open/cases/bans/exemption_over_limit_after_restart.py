"""Promise U3: over_limit is true while a flood is being let through, and status then names the prefix.
Trigger: an exempt address is flooded. One actor is restarted as the flood ends.
Result: for all of linger_ms, the list and status say that it is over its limit. The control has no restart."""
from ban_site import LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + f'[actions]\nlinger_ms = 600000\njson_lines = "{root}/lines"\n', speakers=()).up()
    site.must("ban", "10.0.1.7")
    site.must("unban", "10.0.1.7")
    site.send("10.0.1.7", 3000, 6000)

    def is_over():
        return site.ban_of("10.0.1.7/32", "exemptions")["over_limit"]

    assert is_over(), "the flood was not noticed"
    if not CONTROL:
        site.kill(replica(2), sig=15)
        sleep(3)
        site.start(replica(2))
        assert site.ready(replica(2), seconds=20)
    sleep(20)
    return is_over(), f"expected over_limit to be false 20 s after the last packet; it is {is_over()}"


run(main)
