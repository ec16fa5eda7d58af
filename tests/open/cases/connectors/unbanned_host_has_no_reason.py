"""docs/responses.md: when a flood goes on and nothing is banned, `status` says why.

A host gets a burst of five times its limit for a tenth of each second. Its alert stays active, and no ban is proved.
Under a limit for hosts `status` says nothing of that. With --control the limit is the prefix's, and it does.
"""

from routed_site import CONTROL, SflowRouter, Site, now, run, sleep

RULES = f'[detect]\n{"pps" if CONTROL else "host_pps"} = 10000\ndetect_within_ms = 10000\n'


def main(root):
    router = SflowRouter(1, 0, sampling=10, more="timeout_ms = 0")
    site = Site(root, RULES + '[actions]\njson_lines = "lines"\n', [router]).up()
    burst, start = router.add("10.0.1.7", 0), now()
    said = []
    for second in range(25):
        burst.pps = 50_000
        sleep(0.1)
        burst.pps = 0
        said += site.get("status")["problems"]
        sleep(max(0, start + second + 1 - now()))
    alerts = site.alerts()
    assert [alert["active"] for alert in alerts] == [True] and not site.bans(), (alerts, site.bans())
    print(site.cli("status")[1])
    reasons = [problem for problem in said if "10.0.1." in problem or "banned" in problem]
    return not reasons, f"expected a reason for an alert of 25 s with no ban; got {reasons[-1:] or 'none'}"


run(main)
