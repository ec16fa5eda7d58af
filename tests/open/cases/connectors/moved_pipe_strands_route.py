"""Promise: after any reconfiguration the routers have the routes that `bans` lists, or `status` says why not (A10).
Trigger: during a ban, the pipe gets another path. ExaBGP is reloaded first, and then the actor.
Result: the blackhole stays at the router after its unban, and `status` finds nothing."""
import os
import signal

from actions_rig import CONTROL, LIMIT, ROUTES, Site, run, sleep, until

RULES = LIMIT + "[actions]\nactors = [0]\n"


def main(root):
    site = Site(root, RULES + ROUTES, speakers=(0,), replicas=1).up()
    assert site.cli("ban", "10.0.1.9")[0] == 0
    assert until(site.routes, 10), "no route"
    name = "commands" if CONTROL else "moved"
    if not CONTROL:
        os.mkfifo(site.host(0) / name)
    site.configure_exabgp(0, site.host(0) / name)
    site.exabgp[0].send_signal(signal.SIGUSR2)
    sleep(2)
    site.rules(RULES + ROUTES.replace("commands", name))
    code, text = site.cli("reload")
    assert code == 0, text
    sleep(5)
    assert site.cli("unban", "10.0.1.9")[0] == 0
    until(lambda: not site.routes(), 25)
    assert site.bans(0) == [] and site.sessions() == 1
    routes, problems = site.routes(), site.problems()
    told = [line for line in problems if "route" in line or "BGP" in line]
    return routes and not told, f"expected no route 25 s after the unban, or a report; got {routes} and {problems}"


run(main)
