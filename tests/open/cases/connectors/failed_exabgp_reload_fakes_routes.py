"""Promise: within 20 s the routers have the routes that `bans` lists, or `status` says why not (A10).
Trigger: the operator takes a family that had a ban out of ExaBGP's file, and reloads it. In ExaBGP 4.2 that reload
fails. The session stays up, and every later command is acknowledged but not carried out.
Result: a lifted blackhole stays at the router, a new ban is listed as blackholed with no route, and nothing says so."""
import signal

from actions_rig import CONTROL, LIMIT, ROUTES, Site, replica, run, sleep, until


def main(root):
    site = Site(root, LIMIT + "[actions]\nactors = [0]\n" + ROUTES, speakers=(0,), replicas=1).up()
    assert site.cli("ban", "10.0.1.9")[0] == 0 and site.cli("ban", "2001:db8::9")[0] == 0
    assert until(lambda: len(site.routes("ipv4", "ipv6")) == 2, 10), "no routes"
    assert site.cli("unban", "2001:db8::9")[0] == 0
    assert until(lambda: not site.routes("ipv6"), 10), "no withdrawal"
    file = root / "exabgp0.conf"
    if not CONTROL:
        file.write_text(file.read_text().replace("ipv6 unicast;", ""))
    site.exabgp[0].send_signal(signal.SIGUSR1)
    sleep(3)
    site.exabgp[0].send_signal(signal.SIGUSR1)
    sleep(3)
    assert site.cli("unban", "10.0.1.9")[0] == 0 and site.cli("ban", "10.0.2.9")[0] == 0
    right = until(lambda: site.routes() == ["10.0.2.9/32"], 22)
    listed = {ban["prefix"]: ban["blackholed"] for ban in site.call(replica(0), "/v1/bans")[1]["bans"]}
    told = [line for line in site.problems() if "route" in line or "BGP" in line]
    return not right and not told, f"expected the listed routes {listed}, or a report; got {site.routes()} and {told}"


run(main)
