"""Promise: A8. A Flowspec rule matches the flood.
Trigger: the router's template has no TCP flags, and reports a flood of SYNs.
Result: the rule is for packets with no flags, so it drops none of the flood. The control's template has the flags."""
from flowrig import CONTROL, FLAGS, KEYS, PROTOCOL, Router, Site, TIMES, rules_for, verdict

fields = [field for field in KEYS if CONTROL or field[0] != FLAGS]
rules = rules_for(Site("sampling = 1", flowspec=True), Router(fields=fields + TIMES[10]), {PROTOCOL: 6, FLAGS: 0x02})
verdict(all(rule.get("tcp_flags") == "none" for rule in rules), f"expected a rule that matches SYNs; got {rules}")
