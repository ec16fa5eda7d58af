"""Promise: a flood is flagged, or each replica that may miss it says so (C5, W1, W2, W7).
Trigger: an ingress counts a little in each of 129 variables in every tick, and has a flood on the 130th.
Result: another replica raises no flag, and tallycast_problems reports nothing there."""
import time

from library_site import CONTROL, InC, Site, judge


def case():
    names = [f"tenant-{nth}" for nth in range(130)]
    site = Site(
        [(name, 4, 1) for name in names],
        ["", ""],
        more=f'[[limit]]\nvariable = "{names[-1]}"\npackets_per_s = 10_000\nwindow_ms = 500\n',
    ).up()
    ingress, other = InC(site.file, 0), InC(site.file, 1)
    adders = [
        ingress.c.tallycast_make_sized_adder(ingress.variable(name), 256) for name in names[: 100 if CONTROL else -1]
    ]
    time.sleep(4)
    flood, looks, began = ingress.c.tallycast_make_adder(ingress.variable(names[-1])), [], time.monotonic()
    while not (flagged := other.is_over(names[-1], 1)) and time.monotonic() < began + 6:
        for adder in [*adders, flood, *adders]:
            ingress.c.tallycast_add(adder, 1, 1, 300 if adder == flood else 1)
        if time.monotonic() > began + 2 + len(looks) / 4:
            looks.append(other.problems())
        time.sleep(0.001)
    told = sum(map(bool, looks))
    return (
        flagged or (told == len(looks) and not CONTROL),
        (
            f"Expected a flag far over the limit, or a problem; got flagged={flagged}, and a problem in {told} of"
            f" {len(looks)} looks."
        ),
    )


judge(case)
