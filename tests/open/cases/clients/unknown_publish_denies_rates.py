"""Promise: tallycast_last_in_rates says whether the counts of the last publish entered rates (C2, L4).
Trigger: two witnesses pause, so a publish with times gives UNKNOWN.
Result: tallycast_last_in_rates is false, although those counts alone have raised a flag."""
import signal
import time

from library_site import CONTROL, RESULTS, InC, Site, judge, need, until


def case():
    site = Site([("requests", 16, 1)], [""], more='[[limit]]\nvariable = "requests"\npackets_per_s = 1000\n').up()
    program = InC(site.file, 0)
    time.sleep(1)
    if not CONTROL:
        site.send(signal.SIGSTOP, ("witness", 0), ("witness", 1))
        time.sleep(0.01)
    result = program.publish("requests", {1: 100_000}, 300, span_ns=20_000_000)
    in_rates = program.c.tallycast_last_in_rates()
    need(until(lambda: program.is_over("requests", 1), 1), f"the publish gave {RESULTS[result]} and no flag")
    return (
        in_rates,
        f"The publish gave {RESULTS[result]} and raised a flag. Expected in_rates to be true; got {in_rates}.",
    )


judge(case)
