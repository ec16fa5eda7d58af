"""Promise: after `apply` nothing needs copying to the hosts, and an added replica takes effect at once (Y3, Y11).

Trigger: `ingress add` puts a replica on a host that already runs nodes, the change is applied, and the printed
command is run.
Result: the replica exits, since it looks for itself in the host's old cluster file.
"""
from site_rig import CONTROL, HOSTS, Site, run, verdict


def main(root):
    site, node = Site(root).found(), "replica@3"
    site.must("ingress", "add", "in3", HOSTS["c"], "--no-reload")
    site.must("apply")
    if CONTROL:
        assert site.join("c")[0] == 0
    site.start(node)
    held = site.ready(node, seconds=10)
    return verdict(held, "a ready replica", f"exit status {site.procs[node].poll()} and {site.log(node, 1)!r}")


run(main)
