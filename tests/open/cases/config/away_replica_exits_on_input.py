"""Promise: a replica that was away and cannot open an input reports `input_down`, and tries again (Y2).

Trigger: an interface is applied while a replica is stopped. The folder is copied to the hosts with `push_config`.
The replica starts before its interface exists.
Result: it exits, so it serves nothing, and reads none of its other inputs.
"""
import json
from site_rig import CONTROL, Site, append, run, until, verdict


def main(root):
    site, node = Site(root).found(), "replica@2"
    site.stop(node)
    append(site.file, '\n[[input]]\nreplicas = [2]\ninterface = "mirror0"\n')
    site.must("apply")
    if not CONTROL:
        site.push()
    site.start(node)
    held = site.ready(node, seconds=8) and until(lambda: "input_down" in json.dumps(site.status(node)), 5)
    return verdict(
        held,
        "a ready replica that reports input_down",
        f"exit status {site.procs[node].poll()} and {site.log(node, 1)!r}",
    )


run(main)
