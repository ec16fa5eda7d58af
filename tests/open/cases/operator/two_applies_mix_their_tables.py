"""Promises Y1 and Y8: `apply --prefixes` tracks exactly the list, and exits with 3 if another command got in between.
Trigger: two operators apply different routing tables at the same time, with the same files. One table has the /23 of a
customer, and the other its two /24s. The control runs the two commands in turn.
Result: both exit with 0 and report the same revision. The cluster tracks neither table, and nothing of that customer.
"""
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

from operator_rig import CONTROL, PREFIXES, ROOT, Site, main

WHOLE, HALVES = ["198.51.100.0/23"], ["198.51.100.0/24", "198.51.101.0/24"]


def case():
    site = Site(prefixes=PREFIXES + WHOLE + HALVES, begin=False)
    (site.desk / "rules.toml").write_text('version = 1\n[detect]\npps = 1000\n[actions]\njson_lines = "a.jsonl"\n')
    site.begin()
    site.do("apply", ok=True)
    desks = [site.desk, shutil.copytree(site.desk, ROOT / "desk2")]
    for desk, own in zip(desks, (WHOLE, HALVES)):
        (desk / "table.txt").write_text("\n".join(PREFIXES + own) + "\n")

    def apply(desk):
        return site.do("apply", "--prefixes", desk / "table.txt", file=desk / "cluster.toml")

    for attempt in range(1, 31):
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            runs = list(pool.map(apply, desks))
        answers = {prefix: site.publish("replica@0", prefix, 1)[0] for prefix in WHOLE + HALVES}
        assert set(answers.values()) <= {200, 404}, answers
        tracked = [prefix for prefix, status in answers.items() if status == 200]
        if not any(done.returncode for done in runs) and tracked not in (WHOLE, HALVES):
            numbers = [re.findall(r"Applied as revision (\d+)", done.text) for done in runs]
            return True, f"expected one table; in attempt {attempt} both exited with 0 as {numbers}, tracking {tracked}"
        site.do("prefixes", "add", *WHOLE, *HALVES, ok=True)
    return False, "expected one table or a failure, and got that in 30 attempts"


main(case)
