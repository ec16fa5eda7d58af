"""What the scripts in this folder share: the site of ../bans, and its upgrade from the release in TALLYCAST_OLD."""
import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "bans"))

import nodes  # noqa: E402
from actions_rig import CONTROL, replica, run  # noqa: E402, F401
from ban_site import LIMIT, ROUTES, SCRUB, Site, until  # noqa: E402, F401
from nodes import now, sleep  # noqa: E402, F401


def old_release():
    assert os.environ.get("TALLYCAST_OLD"), "TALLYCAST_OLD must name the program of release 0.9.0"
    return os.environ["TALLYCAST_OLD"]


def upgrade(site):
    """As the changelog says: all nodes stop, and start again with the new program."""
    site.stop()
    site.binary = nodes.BIN
    site.start(*site.nodes())
    assert site.ready(seconds=40), "not ready after the upgrade"
    assert until(lambda: site.listing()["fresh"], 20), "no fresh list after the upgrade"
