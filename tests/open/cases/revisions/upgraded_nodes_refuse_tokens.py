"""Promise: a cluster is upgraded one node at a time, and only a node with an empty folder answers tokens with 503.

Trigger: a cluster of 0.9.0 has never had an `apply`. Its switches and its first witness are upgraded.
Result: those nodes answer every token with 503, though they kept their folders and all other nodes run.
"""
from releases import last_release
from site_rig import CONTROL, Site, run, until, verdict

FIRST = ["switch@0", "switch@1", "witness@0"]


def main(root):
    with last_release():
        site = Site(root).found()
        if CONTROL:
            site.must("apply")
        assert site.accepting(site.admin, FIRST) == FIRST
    site.restart(*FIRST)
    held = until(lambda: site.accepting(site.admin, FIRST) == FIRST, 15)
    assert until(lambda: site.publish("replica@0") == 200, 10)
    got = {node: [site.call(node, path)[0] for path in ("/v1/status", "/metrics")] for node in FIRST}
    code = site.cli("status", "--node", FIRST[0])[0]
    return verdict(
        held, "200 for the admin token's status and metrics", f"{got}, and `status --node` exits with {code}"
    )


run(main)
