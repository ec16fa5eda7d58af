"""Promise U10: an order's author and reason are in the JSON lines.
Trigger: a flood's victim is also banned by hand, with a reason. Another victim's ban is lifted by the unban of its
/24, with a reason.
Result: the lines have nothing of the first order, and the second host's unban has no author. The control has no
floods, and names the hosts."""
import json
from ban_site import LIMIT, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + f'[actions]\njson_lines = "{root}/lines"\n', speakers=()).up()
    if not CONTROL:
        site.send("10.0.1.7", 4000, 3000)
        site.send("10.0.2.7", 4000, 3000)
        assert until(lambda: len(site.lines("lines")) >= 2, 10), "the floods were not banned"
    second = "10.0.2.7" if CONTROL else "10.0.2.0/24"
    site.must("ban", "10.0.1.7", "--reason", "keep it")
    site.must("ban", second)
    sleep(1)
    site.must("unban", second, "--reason", "let it in")
    sleep(3)
    told = {(line["prefix"], line["action"], line.get("reason")) for line in map(json.loads, site.lines("lines"))}
    missing = {("10.0.1.7/32", "ban", "keep it"), ("10.0.2.7/32", "unban", "let it in")} - told
    return bool(missing), f"expected a line with each reason; missing: {sorted(missing)}"


run(main)
