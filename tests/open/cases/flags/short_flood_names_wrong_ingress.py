"""Promise: an alert names the replicas that carried the most, each with its share of the whole flood so far (D15).
Trigger: twenty floods begin through replica 0 at twice the limit. After 40 ms, replica 1 adds 50 times the limit for
100 ms.
Result: about half of the alerts say for good that replica 0 carried most or all, though it carried 5%.
In the control the floods last for 2 s.
"""
from flags_rig import CONTROL, Site, at, flow, host, run

LIMIT, LENGTH = 500, 2 if CONTROL else 0.1


def case(root):
    site, starts = Site(root, f"[detect]\npps = {LIMIT}"), {n: 1 + n * 0.213 for n in range(1, 21)}
    site.capture(
        0,
        flow(host(0), 100, 0, 12) + [p for n, t in starts.items() for p in flow(host(n), 2 * LIMIT, t, 0.04 + LENGTH)],
    )
    site.capture(
        1,
        flow(host(0), 100, 0, 12) + [p for n, t in starts.items() for p in flow(host(n), 50 * LIMIT, t + 0.04, LENGTH)],
    )
    at(site.up().play() + 10)
    shares = [{one["replica"]: one["share"] for one in a["ingresses"]} for a in site.alerts(1)]
    assert len(shares) > 15, "the floods were not flagged"
    wrong = [one for one in shares if one.get(1, 0) < 0.5]
    return (
        len(wrong) > 2,
        (
            f"expected a share of about 0.95 for replica 1; {len(wrong)} of {len(shares)} alerts give it under half, as"
            f" {wrong[:2]}"
        ),
    )


run(case)
