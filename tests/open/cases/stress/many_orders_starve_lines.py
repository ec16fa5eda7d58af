"""Promise (A17, Z3): the leader appends a JSON line for each ban, and up to 8,192 prefixes can be banned by hand.
Trigger: 64 clients ban addresses by hand for a minute. Then the operator lifts all bans. No disk is sick.
Result: many confirmed bans never get a line. With --control one client gives 200 bans."""
from concurrent.futures import ThreadPoolExecutor
from strain import CONTROL, R, Site, host, verdict
from nodes import isolated, now, sleep


def main(root):
    c = Site(root, listeners=(), actions="", prefixes=8000).up()
    sleep(2)
    end = now() + 60
    ban = (
        lambda i: now() < end
        and c.call(R[0], "/v1/ban", {"prefix": host(i), "reason": "x" * 100}, timeout=30)[0] == 200
        and host(i) + "/32"
    )
    with ThreadPoolExecutor(1 if CONTROL else 64) as pool:
        confirmed = set(pool.map(ban, range(200 if CONTROL else 8000))) - {False}
    sleep(2 * CONTROL)
    print(len(c.logged()), "lines;", [[p for p in c.problems(n) or [] if p.startswith("Actions")] for n in R[:3]])
    assert c.cli("unban", "--all")[0] == 0, "not lifted"

    def missing():
        return confirmed - {a["prefix"] for a in c.logged() if a["action"] == "ban"}

    sleep(20)
    return verdict(
        not missing(), f"expected a line for each of {len(confirmed)} confirmed bans; {len(missing())} have none"
    )


isolated(main)
