"""Promises A6 and A7: published counts ban a tracked prefix that is one address, and a host is banned for passing
host_pps.
Trigger: [detect] has pps = 1000 and host_pps = 2000. 50,000 pps are published for a tracked /32.
Result: it is flagged and never banned. The control has no host_pps."""
import time
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, replica, run
from nodes import now, sleep


def main(root):
    site = Site(root, LIMIT + ("" if CONTROL else "host_pps = 2000\n") + ROUTES, more_prefixes=["10.1.0.7/32"]).up()
    end, last = now() + 10, time.time()
    while now() < end:
        sleep(0.05)
        begin, last = last, time.time()
        packets = int((last - begin) * 50000)
        body = {"counts": [{"prefix": "10.1.0.7/32", "bytes": 100 * packets, "packets": packets}]}
        answer = site.call(replica(3), f"/v1/publish?from={begin:.4f}&to={last:.4f}", body)
        assert answer[0] != 400, answer
    assert site.call(replica(0), "/v1/alerts")[1]["alerts"], "nothing was flagged"
    banned = until(site.hops, 3)
    return (
        not banned,
        (
            f"expected a ban at 50 times pps and 25 times host_pps; got {site.hops()}; status:"
            f" {[p for p in site.problems() if '10.1.0.7' in p]}"
        ),
    )


run(main)
