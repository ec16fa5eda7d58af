"""Promises V5 and Y2: neither `prefixes retire` nor `apply` makes a change after which the rules do not fit.
Trigger: one operator applies a group for a prefix while another retires that prefix. The control runs them in turn.
Result: both exit with 0. The customer's traffic counts for the wider prefix, and its own limit does not apply.
"""
from concurrent.futures import ThreadPoolExecutor
from time import monotonic, sleep

from operator_rig import CONTROL, Site, main

TABLE = [f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(500_000)]
CUSTOMER = "10.0.5.0/24"
RULES = "version = 1\n[detect]\npps = 1000\n"
GROUP = f'[[group]]\nname = "big"\nprefixes = ["{CUSTOMER}"]\npps = 1000000\n'


def case():
    site = Site(prefixes=[*TABLE, "10.0.0.0/16", CUSTOMER])
    rules = site.desk / "rules.toml"
    for attempt in range(1, 101):
        rules.write_text(RULES)
        began = monotonic()
        site.do("apply", ok=True)
        took = monotonic() - began
        rules.write_text(RULES + GROUP)
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            runs = [pool.submit(site.do, "apply")]
            sleep(took * (attempt * 7 % 25) / 25)
            runs.append(pool.submit(site.do, "prefixes", "retire", CUSTOMER))
        if not any(run.result().returncode for run in runs):
            return True, f"expected a refusal; in attempt {attempt} both exited with 0: {site.problems('replica@0')}"
        site.do("prefixes", "add", CUSTOMER, ok=True)
    return False, "expected one of the two commands to be refused, and it was in 100 attempts"


main(case)
