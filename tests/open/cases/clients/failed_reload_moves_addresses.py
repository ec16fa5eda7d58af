"""Promise: TALLYCAST_ERROR means that nothing has changed (C1).
Trigger: a program reloads a wrong file, which has another address for the switch and lacks the last replica.
Result: tallycast_reload gives ERROR, but the replica has taken the address, and saves nothing from then on."""
import time

from library_site import CONTROL, ERROR, OK, RESULTS, InC, Site, judge, need


def case():
    site = Site([("requests", 16, 1)], ["", ""]).up()
    copy = site.edit("[tuning]", "[tuning]", to="copy.toml")
    program = InC(copy, 0)
    need(program.publish("requests", {1: 1}) == OK, "nothing is saved")
    text = copy.read_text().replace('[[replica]]\naddress = "127.0.0.1:7401"', "")
    copy.write_text(text if CONTROL else text.replace("127.0.0.1:7100", "127.0.0.1:7150"))
    need(program.reload() == ERROR, "the reload was accepted")
    time.sleep(2)
    result = program.publish("requests", {1: 1})
    return (
        result == OK,
        f"Expected OK from a publish after the refused reload; got {RESULTS[result]}. {program.problems()[:90]!r}",
    )


judge(case)
