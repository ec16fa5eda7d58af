"""docs/responses.md: a proved flood is banned, and its script runs.

The only output is a script that takes a second. A carpet moves on to seven new hosts each second, which eight places
can ban as they come. Its unbans then take half of the places, and a flood of 100 times the limit waits behind the
carpet's bans. With --control the carpet takes three new hosts each second, and the flood's script runs at once.
"""

import threading

from sight_site import CONTROL, FlowRouter, Site, now, run, sleep, until

RULES = """[detect]
host_pps = 10000
detect_within_ms = 10000
[actions]
linger_ms = 15000
[actions.script]
path = "notify"
"""
VICTIM = "10.0.50.1"


def move_carpet(router):
    for second in range(90):
        first = 1 + 10 * (second // 48)
        hosts = [router.add(f"10.0.{second % 48}.{first + i}", 50_000) for i in range(3 if CONTROL else 7)]
        sleep(1)
        for host in hosts:
            router.streams.remove(host)


def main(root):
    router = FlowRouter(1, 0)
    site = Site(root, RULES, [router])
    (log := root / "runs").touch()
    (script := root / "c/notify").write_text(f'#!/bin/sh\necho "$4 $1" >> {log}\nsleep 1\n')
    script.chmod(0o755)
    site.up()
    threading.Thread(target=move_carpet, args=(router,), daemon=True).start()
    sleep(42)
    router.add(VICTIM, 1_000_000)
    assert until(lambda: f"{VICTIM}/32" in site.bans() or sleep(0.1), 10), "the flood is not banned"
    listed = now()
    until(lambda: f"ban {VICTIM}" in log.read_text().splitlines(), 30)
    took = now() - listed
    print(*(problem for problem in site.problems() if "script" in problem))
    return took > 5, f"expected the script to run as soon as the large flood's ban is listed; it took {took:.1f} s"


run(main)
