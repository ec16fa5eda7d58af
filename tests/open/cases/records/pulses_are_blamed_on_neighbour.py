"""Promise D15: `victims` and `kinds` are the attacked addresses and their traffic, largest first.
Trigger: a host gets a burst of UDP at four times the limit for 50 ms in each second. A web server in its /24 has a
steady 0.7 of the limit.
Result: `tallycast attacks` names the web server as the victim, and TCP as the attack. In the control it is in
another /24."""
from record_site import LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep
from traffic import WEB


def main(root):
    site = Site(root, LIMIT).up()
    site.flood("10.0.2.5" if CONTROL else "10.0.1.5", 700, **WEB)
    sleep(2)
    for _ in range(8):
        site.send("10.0.1.7", 4000, 200)
        sleep(0.95)
    attack = max(site.ended(prefix="10.0.1.0/24"), key=lambda one: one["duration_ms"])
    victim, kind = attack["victims"][0], attack["kinds"][0]
    return (
        victim["address"] != "10.0.1.7",
        (
            f"expected UDP to 10.0.1.7 first; got {kind['protocol']} to {victim['address']}, with a share of"
            f" {victim['share']}"
        ),
    )


run(main)
