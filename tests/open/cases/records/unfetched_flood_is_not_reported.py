"""docs/actions.md: `status` says when a flood goes on and nothing is banned, and why.
Trigger: the actors cannot reach one ingress over HTTP. A host gets 20 times the limit there, while its neighbour is
banned for a small flood elsewhere.
Result: the large flood is not banned, and `status` does not tell of it. In the control the small flood is in another
/24."""
import re
from record_site import ACTIONS, DNS, LIMIT, Site
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT + ACTIONS, replicas=5).up()
    site.block([replica(i) for i in range(3)], [replica(4)], "tcp")
    site.flood("10.0.1.8", 20000, via=[4], **DNS)
    site.flood("10.0.2.7" if CONTROL else "10.0.1.7", 3000, via=[3], catch_up=0.05)
    sleep(15)
    banned, told = site.bans(), [line for line in site.problems() if re.search(r"10\.0\.1\.|HTTP|[bB]an|victim", line)]
    return (
        "10.0.1.8/32" not in banned and not told,
        f"expected a ban of 10.0.1.8, or a problem; got the bans {banned}, and the problems {told}",
    )


run(main)
