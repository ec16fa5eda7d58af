"""Promise H2: each flood on an address has one record. Detection needs no synchronised clocks.
Trigger: one actor's wall clock is 10 s ahead, by libfaketime. A host gets one flood of 2 s.
Result: the history lists two attacks. In the control that clock is right."""
from pathlib import Path
from record_site import LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    site.kill(replica(2), sig=15)
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    site.start(
        replica(2),
        before=[
            "env",
            f"LD_PRELOAD={library}",
            f"FAKETIME=+{0 if CONTROL else 10}",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
        ],
    )
    assert site.ready(replica(2), seconds=20), site.log(replica(2))
    sleep(8)
    site.burst("10.0.1.7", 5000, 2, via=[3])
    found = [one["started"] for one in site.ended(prefix="10.0.1.7")]
    return len(found) != 1, f"expected one attack; got {found}"


run(main)
