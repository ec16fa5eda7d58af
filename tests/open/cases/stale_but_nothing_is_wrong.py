"""While every answer is stale, `status` and the replica's problems must say why."""
import time

from embed import C, SUMS
from lab import need


silent = []
for takes in ("", SUMS):
    with C("c", [("usage", 64, 1)], [takes] * 4, 3 if takes else 0) as c:
        a, *rest = [c.nf(i) for i in range(4)]
        for n in rest:
            n.kill()
        time.sleep(5)
        need(not a("read usage 5").get("fresh"), "fresh with three of four dead")
        if c.cli("status")[0] == 0 or not a("status")["problems"]:
            silent.append("sums" if takes else "updates")
print("stale, and nothing is said, with:", silent)
raise SystemExit(bool(silent))
