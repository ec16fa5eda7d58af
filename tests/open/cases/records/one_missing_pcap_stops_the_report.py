"""Promises H3 and H4: `attacks --packets` saves the packets of the attacks, which each actor keeps.
Trigger: after three attacks, the packets of the second are removed at one actor. The other two still have theirs.
Result: the command fails there, and saves nothing for that attack or any older one. The control removes nothing."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    for third in (1, 2, 3):
        site.burst(f"10.0.{third}.7", 5000, 1)
    listed = site.ended()
    sleep(8)
    (file,) = [path for i in range(3) for path in site.folder(replica(i)).rglob(listed[1]["sample"] + ".*")]
    if not CONTROL:
        file.unlink()
    code, text = site.cli("attacks", "--packets", root / "report")
    saved = len(list((root / "report").glob("*")))
    return (
        saved < len(listed) - 1,
        f"expected at least {len(listed) - 1} files; got {saved}, and exit {code}: {text.splitlines()[-1][:90]}",
    )


run(main)
