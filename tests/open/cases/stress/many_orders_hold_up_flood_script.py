"""Promise (A3, A18, A20): a flood is banned within seconds, the script is run for it, and `status` names an action
undone after 5 s.
Trigger: 64 clients ban addresses by hand. After 20 s of that a flood begins. The script takes a millisecond.
Result: the flood's script has not run 25 s later. With --control one client gives 200 bans."""
from concurrent.futures import ThreadPoolExecutor
from strain import CONTROL, R, Router, Site, host, meanwhile, verdict
from nodes import P, isolated, now, sleep


def main(root):
    script, done = root / "notify", root / "done"
    script.write_text(f'#!/bin/sh\necho "$1" >> {done}\n')
    script.chmod(0o755)
    done.touch()
    c = Site(root, listeners=(2,), prefixes=8001)
    c.set_rules(rules=f'[actions.script]\npath = "{script}"')
    c.up()
    end, router = now() + 50, Router(to=[2])

    def ban(i):
        return now() < end and c.call(R[0], "/v1/ban", {"prefix": host(i), "reason": "x" * 100}, timeout=30)

    ThreadPoolExecutor(1 if CONTROL else 64).map(ban, range(1, 200 if CONTROL else 8000))
    router.idle(20)
    flood, reports = meanwhile(router.flood, [host(8000)], 25), []
    while flood.is_alive():
        reports.append(any("script" in p for n in R[:3] for p in c.problems(n) or []))
        sleep(0.5)
    assert P(8000) in c.flagged(2), "no flag"
    ran = done.read_text().split()
    return verdict(
        host(8000) in ran,
        (
            f"expected the flood's script within 25 s; it has {'' if host(8000) in ran else 'not '}run, {len(ran)} have"
            f" in all, and {sum(reports)} of {len(reports)} looks at the status named a script"
        ),
    )


isolated(main)
