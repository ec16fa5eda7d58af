"""Promises H1 and H2: a victim's record describes its flood from its start to its end.
Trigger: under sFlow's default hold, a host gets 1.5 times the limit for 20 s.
Result: the record starts seconds late, is that much too short, and a search for its first seconds misses it.
The control's flood is ten times the limit."""
import time
from record_site import LIMIT, SFLOW, Site, unix, utc
from actions_rig import CONTROL, run


def main(root):
    site, usual = Site(root, LIMIT, SFLOW).up(), ("10.0.9.1", 200)
    site.sflow(3, 10, usual)
    began = time.time()
    site.sflow(20, 10, usual, ("10.0.1.7", 10000 if CONTROL else 1500))
    site.sflow(5, 10, usual)
    attack = site.ended()[-1]
    late, found = unix(attack["started"]) - began, len(site.attacks(until=utc(began + 1.5)))
    return (
        late > 1.5,
        (
            f"expected a start within the hold of the flood's, and a length of 20 s; got a start {late:.1f} s late, "
            f"{attack['duration_ms'] / 1000:.1f} s, and {found} attacks in the first 1.5 s"
        ),
    )


run(main)
