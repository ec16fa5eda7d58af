"""Promise: no unban removes a route of yours, unless it has the ban's own next hop, origin and communities (A11).
Trigger: during a ban, the operator adds a static route with the same next hop, and NO_EXPORT as its only community.
Result: the unban, ten seconds later, withdraws the operator's route."""
import signal

from actions_rig import CONTROL, LIMIT, ROUTES, Site, run, sleep, until

COMMUNITY, NUMBER = ("65001:1", 65001 << 16 | 1) if CONTROL else ("no-export", 0xFFFFFF01)
STATIC = f"static {{ route 10.0.1.9/32 next-hop 192.0.2.1 origin igp community [ {COMMUNITY} ]; }}\n  api {{"


def main(root):
    site = Site(root, LIMIT + "[actions]\nactors = [0]\n" + ROUTES, speakers=(0,), replicas=1).up()
    assert site.cli("ban", "10.0.1.9")[0] == 0
    assert until(site.routes, 10), "no route"
    file = root / "exabgp0.conf"
    file.write_text(file.read_text().replace("api {", STATIC))
    site.exabgp[0].send_signal(signal.SIGUSR1)
    sleep(10)
    had = str(NUMBER) in str(site.gobgp("global", "rib", "-a", "ipv4"))
    assert site.cli("unban", "10.0.1.9")[0] == 0
    sleep(6)
    assert site.sessions() == 1
    has = str(NUMBER) in str(site.gobgp("global", "rib", "-a", "ipv4"))
    return not has, (
        f"expected the operator's route after the unban; the router had it before: {had}, and after: {has}. "
        f"It holds {site.routes()}, and status says {site.problems()}"
    )


run(main)
