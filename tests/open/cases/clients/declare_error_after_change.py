"""Promise: TALLYCAST_ERROR means that nothing has changed (C1).
Trigger: a limit awaits an added variable, and the program's copy of the cluster file is removed after tallycast_open.
Result: tallycast_declare adds the variable for good and gives ERROR. The limit that the replica read at its start
never applies."""
from library_site import CONTROL, ERROR, RESULTS, InC, Site, judge, last_error


def case():
    site = Site(
        [("requests", 16, 1)],
        ["", ""],
        served=[0],
        more='[[limit]]\nvariable = "errors"\nadded = true\npackets_per_s = 1000\n',
    ).up()
    copy = site.edit("[tuning]", "[tuning]", to="copy.toml")
    program = InC(copy, 1)
    if not CONTROL:
        copy.unlink()
    result = program.declare("errors", 8)
    cause = last_error().replace(str(site.folder), "") if result == ERROR else ""
    exists = "errors" in [one["name"] for one in site.call(0, "/v1/variables")[1]["variables"]]
    flagged = exists and program.flood("errors", [1], 100_000, 2, lambda: program.is_over("errors", 1))
    held = not exists if result == ERROR else flagged
    return (
        held,
        (
            f"Expected OK and a flag, or no change; got {RESULTS[result]} ({cause}), variable added={exists}, flood"
            f" flagged={flagged}."
        ),
    )


judge(case)
