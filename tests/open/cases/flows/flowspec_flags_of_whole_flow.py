"""Promise: A8. A Flowspec rule matches the flood.
Trigger: a flood of whole TCP connections. Each record has the OR of its packets' flags: SYN, ACK, PSH and FIN.
Result: the rule needs all four in one packet, so it drops nothing. The control's flood has only SYN."""
from flowrig import CONTROL, FLAGS, PROTOCOL, Router, Site, rules_for, verdict

rules = rules_for(Site("sampling = 1", flowspec=True), Router(), {PROTOCOL: 6, FLAGS: 0x02 if CONTROL else 0x1B})
verdict(
    all({"S", "F"} <= set(str(rule.get("tcp_flags"))) for rule in rules),
    f"expected a rule that does not need both SYN and FIN; got {rules}",
)
