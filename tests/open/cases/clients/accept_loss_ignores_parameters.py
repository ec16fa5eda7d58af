"""Promise: a call with an unknown field or parameter gets 400 (T4).
Trigger: a client sends /v1/accept-loss?dry_run=1, and /v1/declare with its schema in the body.
Result: both get 200. The variable is made for good with no schema."""
from library_site import CONTROL, Site, judge


def case():
    site = Site([("requests", 16, 1)], [""], served=[0]).up()
    if CONTROL:
        calls = [(("witness", 0), "/v1/reload?dry_run=1", ""), (0, "/v1/declare?variable=errors&keys=4&colour=red", "")]
    else:
        calls = [
            (("witness", 0), "/v1/accept-loss?dry_run=1", ""),
            (0, "/v1/declare?variable=errors&keys=4", '{"schema": "v2"}'),
        ]
    statuses = [site.call(*call)[0] for call in calls]
    return statuses == [400, 400], f"Expected 400 twice; got {statuses}."


judge(case)
