"""Promise: OVER comes only when a key's rate passes its own [[limit]] (C5, D3).
Trigger: an added key has a high limit of its own. It is busy, but under that limit, when a replica in C learns of it.
Result: tallycast_refresh_variables flags the key by the variable's general limit."""
import threading
import time

from library_site import CONTROL, OK, Event, InC, Site, judge, need

LIMITS = """
[[limit]]
variable = "requests"
packets_per_s = 10_000
[[limit]]
variable = "requests"
added = true
keys = [100]
packets_per_s = 1_000_000
"""


def case():
    site = Site([("requests", 16, 1)], ["", ""], more=LIMITS).up()
    first, second = InC(site.file, 0), InC(site.file, 1)
    need(first.declare("requests", 128) == OK, "declare failed")
    if CONTROL:
        need(second.refresh() == OK, "refresh failed")
    threading.Thread(target=first.flood, args=("requests", [100], 100_000, 7), daemon=True).start()
    time.sleep(2)
    need(second.refresh() == OK, "refresh failed")
    began = last = time.monotonic()
    while time.monotonic() < began + 4:
        last = time.monotonic() if second.is_over("requests", 100) else last
        time.sleep(0.002)
    events = (Event * 16)()
    overs = [one.key for one in events[: second.c.tallycast_take_events(second.replica, events, 16)] if one.kind == 1]
    return (
        not overs and last == began,
        (
            f"Expected no flag at a tenth of the key's limit; got OVER for {overs}, and "
            f"tallycast_is_over was true for {last - began:.2f} s."
        ),
    )


judge(case)
