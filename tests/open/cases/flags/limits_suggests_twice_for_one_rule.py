"""Promise: for each rule, `tallycast limits` shows the highest rate, and suggests half as much again (D20).
Trigger: a group sets only `hold_ms`. Its member gets 5,000 pps, and another prefix 50,000, both under the default
limit.
Result: there are two rows for the rule `default`, and one suggests about 7,600 pps. The control has no group.
"""
import json

from flags_rig import CONTROL, Site, at, flow, host, run
from nodes import P


def case(root):
    site = Site(root, "" if CONTROL else f'[[group]]\nname = "patient"\nprefixes = ["{P(2)}"]\nhold_ms = 9000')
    site.capture(0, flow(host(1), 50_000, 0, 5) + flow(host(2), 5000, 0, 5))
    at(site.up().play() + 5)
    code, text = site.cli("limits", "--json")
    assert code == 0, text
    rows = [
        round(row["suggested"]["packets_per_s"]) for row in json.loads(text)["suggestions"] if row["rule"] == "default"
    ]
    assert rows, text
    return min(rows) < 50_000, f"expected one suggestion of about 75,000 pps for the default rule; got {rows}"


run(case)
