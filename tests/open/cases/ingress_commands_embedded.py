"""`ingress add` and `retire` on a cluster whose replicas embed the library."""
import time

from embed import C


with C("c", [("usage", 64, 1)], ["", ""]) as c:
    a, b = c.nf(0), c.nf(1)
    c.cli("ingress", "add", "ams1", f"127.0.0.1:{c.base+42}")
    n = c.nf(2)
    time.sleep(1)
    status = c.cli("status")
    n.close()
    retire = c.cli("ingress", "retire", "ams1")
print(f"status exits {status[0]}, and retire {retire[0]}: {retire[1].splitlines()[-1:]}")
raise SystemExit(status[0] != 0 or retire[0] != 0)
