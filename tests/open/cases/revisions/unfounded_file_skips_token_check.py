"""Promise: a node with an empty folder answers tokens with 503 until it has heard of revocations (docs/access.md).

Trigger: an ingress's host has the cluster file from before `found`, which is enough for a replica. A token is revoked
by `apply`. The replica loses its folder, and starts while it can reach no other node.
Result: it takes the revoked token at once.
"""
import shutil
from site_rig import CONTROL, Site, run, until, verdict


def main(root):
    site = Site(root, replicas="abcd")
    token = site.add_token("leaver")
    first = site.copy_desk("first")
    site.found()
    site.push("d", site.desk if CONTROL else first)
    site.restart("replica@3")
    site.revoke("leaver")
    assert until(lambda: site.publish("replica@3") == 200, 10) and not site.accepting(token)
    print("status finds", site.problems())
    site.stop("replica@3")
    shutil.rmtree(site.data("replica@3"))
    site.drop("d", "ip saddr 192.0.2.1-192.0.2.3 ip protocol tcp")
    site.drop("d", "ip protocol udp")
    site.start("replica@3")
    assert until(lambda: site.call("replica@3", "/healthz")[0], 15)
    code = site.call("replica@3", "/v1/status", token=token)[0]
    assert code
    return verdict(code != 200, "503 or 401 for the revoked token", code)


run(main)
