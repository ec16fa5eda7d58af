"""Promise: records that come before their rate wait, and then enter the totals (I15, I16, Y5).
Trigger: a router states no rate. The operator applies `sampling = 1`, as `status` advises.
Result: the records that waited are in no total, and no counter or report has them."""
import time

from flow_router import NET, OPTIONS_TEMPLATE, TEMPLATE, Router, rate, start, ticks
from inputs_site import CONTROL, give_up, verdict

site, router, sent = start(), Router(), 0
for turn in ticks(6):
    router.send(TEMPLATE + router.flow(100))
    sent += 100
    if turn == 29 and CONTROL:
        router.send(OPTIONS_TEMPLATE + rate(1))
    elif turn == 29:
        site.file.write_text(site.file.read_text() + "sampling = 1\n")
        if (done := site.run("apply")).returncode:
            give_up(done.stdout)
time.sleep(0.5)
total, given_up = site.total(NET)[1], site.metric("ipfix_without_rate")
verdict(
    total + 100 * given_up != sent, f"expected {sent} packets; got {total}, and {given_up} records counted as given up"
)
