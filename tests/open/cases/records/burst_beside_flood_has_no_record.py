"""Promise H2: an alert whose other traffic was over the limit too has a record with a null victim.
Trigger: while one host gets 20 times the limit for 12 s, another in its /24 gets eight times the limit for 0.1 s.
Result: no record has that burst, and a search for its address finds nothing. In the control the large flood is in
another /24."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    victim = site.flood("10.0.2.7" if CONTROL else "10.0.1.7", 20000, catch_up=0.05)
    sleep(4)
    site.send("10.0.1.9", 8000, 800)
    sleep(8)
    victim.kill()
    site.ended()
    found = site.attacks(prefix="10.0.1.9")
    return not found, f"expected a record for the burst on 10.0.1.9; got {len(found)}"


run(main)
