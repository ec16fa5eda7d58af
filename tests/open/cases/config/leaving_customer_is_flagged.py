"""Promise: traffic under its limit is never flagged or banned, and `apply` changes the rules with the prefixes (P8,
Y8).

Trigger: one `apply --prefixes` takes a busy customer out of both its group and the prefix list. Its traffic is under
its limit before the change, and is not tracked after it.
Result: between the two steps it is judged by the default limit, and is flagged.
"""
import threading
from site_rig import ACTING, CONTROL, PREFIXES, Site, edit, run, sleep, verdict

GROUP = f'[[group]]\nname = "busy"\nprefixes = ["{PREFIXES[0]}"]\npps = 20000000\n'


def main(root):
    site = Site(root, rules=ACTING.replace("100000", "30000\nban_prefixes = true") + GROUP).found()
    site.must("apply")
    table = PREFIXES[1:] + [f"10.{i >> 8}.{i & 255}.0/24" for i in range(50000)]
    (root / "table.txt").write_text("\n".join(table) + "\n")
    traffic = threading.Thread(target=site.flood, args=("replica@0", PREFIXES[0], 1000000, 6))
    traffic.start()
    sleep(2)
    assert not site.alerts("replica@0")
    if not CONTROL:
        edit(site.rules, GROUP, "")
    site.must("apply", "--prefixes", root / ("prefixes.txt" if CONTROL else "table.txt"))
    traffic.join()
    alerts = [site.call(n, "/v1/alerts")[1] for n in site.nodes(role="replica")]
    counts = [a["active"] + a["ended"] for a in alerts]
    return verdict(not any(counts), "no alert", f"{counts} at the replicas, and the actions {site.actions()}")


run(main)
