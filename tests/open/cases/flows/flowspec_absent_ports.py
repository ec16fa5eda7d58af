"""Promise: A8. A Flowspec rule matches the flood, and names the destination port where it cannot name the source port.
Trigger: the router's template has the destination port, and no source port.
Result: the rule is for source port 0, so it drops none of the flood. The control's template has both ports."""
from flowrig import CONTROL, KEYS, Router, SPORT, Site, TIMES, rules_for, verdict

fields = [field for field in KEYS if CONTROL or field[0] != SPORT]
rules = rules_for(Site("sampling = 1", flowspec=True), Router(fields=fields + TIMES[10]), {SPORT: 123})
verdict(
    all(rule.get("source_port") == 0 for rule in rules), f"expected a rule that matches UDP from port 123; got {rules}"
)
