"""Promise A4: a ban ends linger_ms after its address was last over the limit.
Trigger: linger_ms is ten minutes. A flood lasts 20 s, and the actor is stopped and started as it ends.
Result: the ban's end is counted from the flood's first second, so it comes 20 s early. The control has no restart."""
from ban_site import ROUTES, Site, seconds_until
from actions_rig import CONTROL, run
from nodes import now, sleep


def main(root):
    site = Site(root, "[detect]\nhost_pps = 500\n[actions]\nactors = [0]\nlinger_ms = 600000\n" + ROUTES).up()
    site.send("10.0.1.7", 6000, 9000)
    site.send("10.0.1.7", 2000, 40000)
    due = now() + 600
    if not CONTROL:
        site.restart(0)
    sleep(8)
    early = due - now() - seconds_until(site.ban_of("10.0.1.7/32")["ends"])
    return early > 6, f"expected the ban to end 600 s after its flood; it ends {early:.1f} s before that"


run(main)
