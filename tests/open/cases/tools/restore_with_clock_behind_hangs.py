"""Promises K3 and K4: after `restore` the cluster runs again, in a history above every earlier one.
Trigger: a power cut takes all three folders, and `restore` runs on a host whose clock is an hour behind that of the
last `found` or `restore`. Only the command's clock is shifted, by faketime. The control shifts nothing.
Result: `restore` exits with 0, and the witnesses wait for ever, since the replicas' marks seem to be later.
"""
from time import sleep
from toolrig import CONTROL, FIRST, Site, main


def case():
    site = Site()
    site.save("replica@0", FIRST, 10)
    site.do("backup", "one", ok=True)
    sleep(1)
    site.kill(*site.nodes())
    site.lose(*site.nodes("witness"))
    site.start(*site.nodes())
    sleep(3)
    shift = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "+0" if CONTROL else "-1h"]
    done = site.do("restore", "one", before=shift)
    if done.returncode and "clock" in done.text:
        return False, "restore refused, and named the clock"
    works = site.ready() and site.total("replica@0", FIRST) == 10
    return (
        not works,
        (
            f"expected a cluster that works; restore exited with {done.returncode}, "
            f"and {'it works' if works else site.problems('witness@0')}"
        ),
    )


main(case)
