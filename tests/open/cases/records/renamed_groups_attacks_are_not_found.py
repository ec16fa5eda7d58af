"""Promise H1: `prefix` finds the attacks whose group overlaps it, and `group` those inside its prefixes.
Trigger: a flood that is spread over a customer's /22 passes its sum. Afterwards the group is renamed.
Result: no search by prefix or by group finds the attack. The control keeps the name."""
from record_site import Site, group
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, group("acme", "10.0.8.0/22", sum_pps=1000)).up()
    site.burst("10.0.8.0/22", 5000, 2)
    site.ended()
    name = "acme" if CONTROL else "acme-ltd"
    site.apply(group(name, "10.0.8.0/22", sum_pps=1100))
    counts = [
        len(site.attacks(**search)) for search in ({"prefix": "10.0.8.0/22"}, {"prefix": "0.0.0.0/0"}, {"group": name})
    ]
    return (
        not all(counts[:2]),
        f"expected searches for the /22, for 0.0.0.0/0 and for the group to find it; got {counts} attacks",
    )


run(main)
