"""P11: a ban ends `linger_ms` after its flood, and an order takes effect at once.

The only output is a script that takes a second. A carpet moves on to twelve new hosts each second. No unban script runs
while that lasts, neither for the bans that have ended nor for an unban that was confirmed. With --control the carpet
takes two new hosts each second, and the unbans run in time.
"""

from routed_site import CONTROL, FlowRouter, Site, now, run, sleep, threading

RULES = """[detect]
host_pps = 10000
detect_within_ms = 10000
[actions]
linger_ms = 7000
[actions.script]
path = "notify"
"""
CUSTOMER = "10.0.50.1"


def move_carpet(router):
    for second in range(60):
        hosts = [router.add(f"10.0.{second % 48}.{1 + i}", 100_000) for i in range(2 if CONTROL else 12)]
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
    site.must("ban", CUSTOMER)
    threading.Thread(target=move_carpet, args=(router,), daemon=True).start()
    sleep(8)
    print(site.must("unban", CUSTOMER))
    confirmed, before = now(), len(log.read_text().splitlines())
    sleep(35)
    listed = {prefix.removesuffix("/32") for prefix in site.bans()}
    runs = [line.split() for line in log.read_text().splitlines()]
    assert ["ban", CUSTOMER] in runs and len(runs) > before + 40, "the script does not run"
    blocked = {host for host, verb in {host: verb for verb, host in runs}.items() if verb == "ban"}
    later = [verb for verb, _ in runs[before:]]
    print(*(problem for problem in site.problems() if "script" in problem))
    return CUSTOMER in blocked, (
        f"expected the script to lift a confirmed unban; after {now() - confirmed:.0f} s it has"
        f"{' not' * (CUSTOMER in blocked)}. Since then it ran for {later.count('ban')} bans and {later.count('unban')}"
        f" unbans, and it blocks {len(blocked - listed)} hosts that `bans` does not list"
    )


run(main)
