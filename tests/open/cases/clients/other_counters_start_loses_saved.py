"""Promise: a publish that gives OK is saved, and reaches every subscriber's totals (S2, C2).
Trigger: the cluster has counters_start = 1000, and one replica's copy of the file lacks that line.
Result: its publishes give OK with stamps, but no total ever has them, and status finds nothing wrong."""
import time

from library_site import CONTROL, OK, CannotJudge, InC, Site, judge, need, until


def case():
    site = Site(
        [("requests", 16, 1)], ["", ""], served=[0], tuning="max_silent_share = 1.0\ncounters_start = 1000"
    ).up()
    try:
        program = InC(site.file if CONTROL else site.edit("counters_start = 1000", "", to="own.toml"), 1, waits=False)
    except CannotJudge as refusal:
        return not CONTROL, f"The replica was refused: {refusal}"
    until(program.ready, 5)
    saved = [program.publish("requests", {5: 1}, 500) for _ in range(20)].count(OK)
    need(saved or not CONTROL, "nothing was saved")
    time.sleep(2)
    totals, answer = site.read(0, "requests", [5])
    need(totals, f"no totals: {answer}")
    return (
        totals[0] >= saved,
        (
            f"Expected the {saved} publishes that gave OK in the total; got {totals[0]}, fresh={answer['fresh']}. "
            f"status says: {site.cli('status')[1].splitlines()[-1]}"
        ),
    )


judge(case)
