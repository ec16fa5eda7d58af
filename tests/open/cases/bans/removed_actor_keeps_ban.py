"""Promise P11: a confirmed unban holds at every actor, and the routers have the routes that `bans` lists.
Trigger: an actor is cut off from all but its router, and is then taken out of `actors`.
Result: an unban is confirmed, and the router keeps that actor's route. The control heals the cut first."""

from pathlib import Path

from actions_rig import CONTROL, replica, run
from ban_site import LIMIT, ROUTES, Site, until
from nodes import sh

HOST = "10.0.2.7"


def main(root: Path) -> tuple[bool, str]:
    site = Site(root, LIMIT + "[actions]\nactors = [0, 1, 2]\n" + ROUTES, speakers=(2,)).up()
    site.must("ban", HOST)
    assert until(site.routes, 10), "no ban"
    site.isolate(replica(2))
    # Nor does the operator reach it, since `apply` would tell it.
    sh(f"nft add rule ip faults in tcp dport {site.port(replica(2))} drop")
    site.rules(LIMIT + "[actions]\nactors = [0, 1]\n" + ROUTES, hosts=[])
    print(*site.cli("apply", timeout=100))
    if CONTROL:
        site.heal()
    if not until(lambda: site.order("unban", HOST, request="lift")[0] == 200, 10):
        return False, "the unban is not confirmed"
    is_kept = not until(lambda: not site.routes(), 25)
    print(*site.problems(), sep="\n")
    return is_kept, f"expected no route after a confirmed unban; the router has {site.routes()}"


run(main)
