"""Promises U8 and A26: a ban that a restore has suspended can be put in force again, and a diversion never turns
into a drop.
Trigger: a host is diverted for two hours. A restore suspends that. The page's Resume button sends POST /v1/ban with
the prefix alone.
Result: the whole /24 is blackholed with no end. The control resumes it with `ban --suspended`.
The script sends whatever terms the list gives for the suspended ban, which is all that the page could send."""
import shutil

from ban_site import LIMIT, ROUTES, SCRUB, SCRUBBER, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB).up()
    site.must("ban", "10.0.1.7", "--response", "scrub", "--for", "2h")
    site.must("backup", root / "backup")
    lost = site.nodes("witness", "replica")
    site.kill(*lost)
    for node in lost:
        shutil.rmtree(site.folder(node))
    site.start(*site.nodes("witness"))
    sleep(2)
    site.must("restore", root / "backup")
    site.start(*site.nodes("replica"))
    assert site.ready(seconds=30), "not ready after the restore"
    assert until(lambda: site.ban_of("10.0.1.0/24", "suspended"), 10), "the ban is not suspended"
    listed = site.ban_of("10.0.1.0/24", "suspended")
    if CONTROL:
        site.must("ban", "--suspended")
    else:
        site.order("ban", listed["prefix"], **{key: listed[key] for key in ("response",) if key in listed})
    sleep(3)
    ban = site.ban_of("10.0.1.0/24")
    assert ban, "it was not resumed"
    return (
        site.hops() != {"10.0.1.0/24": SCRUBBER},
        f"expected the diversion to {SCRUBBER}; got {site.hops()} and {ban}",
    )


run(main)
