"""Promise H2: an alert whose other traffic was over the limit too has a record with a null victim.
Trigger: a flood of twice the limit is spread over half a /24 for 4 s. A second later one other address gets a large
flood.
Result: the spread flood is listed at first, and then vanishes from a list that says it is fresh.
In the control the large flood is on another /24."""
from record_site import DNS, LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT).up()
    site.burst("10.0.1.128/25", 2000, 4, **DNS)
    before = [one for one in site.attacks() if one["victim"] is None and one["duration_ms"] > 3000]
    assert before, "the spread flood was not flagged"
    sleep(1)
    site.burst("10.0.2.7" if CONTROL else "10.0.1.7", 50000, 15)
    site.ended()
    answer = site.history()
    found = [(one["victim"], one["duration_ms"]) for one in answer["attacks"]]
    return (
        all(victim for victim, _ in found),
        f"expected a spread flood of 4 s and a victim's of 15 s; got {found}, fresh: {answer['fresh']}",
    )


run(main)
