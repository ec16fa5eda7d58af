"""Promise: whatever keeps a flood from being flagged shows within 2 s in status and a metric, at each affected
aggregator (W1, W2, W4).
Trigger: in a library's cluster with a [[limit]], a thin client publishes a flood whose times are two seconds old.
Result: it is in no rate, yet status finds nothing wrong, and no node's metrics or /v1/status has any sign of it."""
import time

from library_site import CONTROL, Site, judge, need


def case():
    site = Site(
        [("requests", 16, 1)],
        [""],
        served=[0],
        aggregators=1,
        more='[[limit]]\nvariable = "requests"\npackets_per_s = 1000\n',
    ).up()
    age, left_out, told = 0 if CONTROL else 2, 0, set()
    end = time.monotonic() + 6
    while time.monotonic() < end:
        at = time.time() - age
        status, answer = site.publish(0, "requests", {1: 10_000}, f"&from={at:.6f}&to={at:.6f}")
        left_out += status == 200 and not answer["in_rates"]
        for node in [("aggregator", 0), ("replica", 0)]:
            told |= {node[0]} if 'cause="silent_ingress"' in str(site.call(node, "/metrics")[1]) else set()
    need(left_out or CONTROL, "no publish was left out of the rates")
    return (
        bool(told) or not left_out,
        (
            f"{left_out} publishes were in no rate. Expected silent_ingress for those; it is in the metrics of"
            f" {sorted(told)}. The aggregator has `detection`:"
            f" {'detection' in site.call(('aggregator', 0), '/v1/status')[1]}. status says:"
            f" {site.cli('status')[1].splitlines()[-1]}"
        ),
    )


judge(case)
