"""Promise: `tallycast limits` lists the peaks that the rules file on disk would have flagged (D20).
Trigger: a prefix has a recorded peak of 50,000 pps. The file on disk gains a group that holds it, with `sum_pps =
10000`.
Result: `limits` says that the rules would have flagged nothing. Once they are applied, the same traffic is flagged.
The control gives the group `pps` instead.
"""
import json

from flags_rig import CONTROL, Site, at, flow, host, run
from nodes import P, until


def case(root):
    site = Site(root, "")
    site.capture(0, flow(host(1), 50_000, 0, 12))
    at(site.up().play() + 4)
    rules = f'[[group]]\nname = "customer"\nprefixes = ["{P(1)}", "{P(2)}"]\n{"pps" if CONTROL else "sum_pps"} = 10000'
    site.rules(rules)
    code, text = site.cli("limits", "--json")
    assert code == 0 and json.loads(text)["suggestions"], text
    listed = json.loads(text)["flagged"]
    site.apply(rules)
    assert until(site.alerts, 5), "the applied rules flagged nothing"
    return (
        not listed,
        f"expected the peak of 50,000 pps to be listed, as the applied rules flag it; got {len(listed)} listed",
    )


run(case)
