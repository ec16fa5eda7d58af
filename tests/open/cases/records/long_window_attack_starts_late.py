"""Promise H2: a victim's record describes its flood from its start to its end.
Trigger: with a window of 10 s and exact counts, a host gets 1.5 times the limit for 18 s.
Result: the record starts 7 s late, and is that much too short. The control has the default window."""
import time
from record_site import LIMIT, Site, plotted, unix
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT + ("" if CONTROL else "window_ms = 10000\n")).up()
    began = time.time()
    site.send("10.0.1.7", 1500, 27000)
    attack = site.ended(40, prefix="10.0.1.7")[-1]
    late = unix(attack["started"]) - began
    return (
        late > 2,
        (
            f"expected an attack of 18 s at 1,500 pps; got one that starts {late:.1f} s late, lasts"
            f" {attack['duration_ms'] / 1000:.1f} s, and has the plot {plotted(attack)[:4]} in steps of"
            f" {attack['rates']['step_ms']} ms"
        ),
    )


run(main)
