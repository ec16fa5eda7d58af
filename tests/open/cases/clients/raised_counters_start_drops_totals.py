"""Promise: saved updates outlive a restart of all nodes, or the nodes refuse to go on (S5, R1).
Trigger: all nodes are stopped cleanly, counters_start is raised in the one cluster file, and all are started again.
Result: the saved totals are gone or the witnesses abort."""
import time

from library_site import CONTROL, Site, judge, need, until


def case():
    site = Site(
        [("requests", 16, 1)],
        ['data_dir = "replica-0"'],
        served=[0],
        tuning="max_silent_share = 1.0\ncounters_start = 0",
    ).up()
    saved = [site.publish(0, "requests", {5: 1})[0] for _ in range(20)].count(200)
    need(saved, "nothing was saved")
    time.sleep(1.5)
    site.stop(("replica", 0))
    site.stop(*site.backbone())
    if not CONTROL:
        site.edit("counters_start = 0", "counters_start = 100000")
    site.start(*site.nodes())
    until(lambda: site.read(0, "requests", [5])[1].get("fresh"), 15)
    totals, answer = site.read(0, "requests", [5])
    crashed = [node for node, child in site.procs.items() if (child.poll() or 0) < 0]
    if totals is None:
        return (
            not crashed and not CONTROL,
            f"Expected {saved} or a refusal; got {answer}, and these crashed: {crashed}.",
        )
    return (
        totals[0] == saved,
        (
            f"Expected {saved} or a refusal; got {totals[0]}, fresh={answer['fresh']}. "
            f"status says: {site.cli('status')[1].splitlines()[-1]}"
        ),
    )


judge(case)
