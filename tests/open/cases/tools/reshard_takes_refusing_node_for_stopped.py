"""Promise K7: `reshard` refuses a cluster that runs. `--assume-stopped` excuses only a host that does not answer.
Trigger: the cluster still runs, and TALLYCAST_TOKEN, as set for a thin client, holds a token that it does not accept.
The control does not set it.
Result: every node answers 401, the command takes that for stopped, and what is saved from then on is left behind.
"""
import os
from toolrig import CONTROL, FIRST, Site, main


def case():
    site = Site(loopback=True)
    site.save("replica@0", FIRST, 10)
    if not CONTROL:
        os.environ["TALLYCAST_TOKEN"] = "the-token-of-another-cluster"
    done = site.rebuild("reshard", "--shards", 2, "--assume-stopped")
    site.save("replica@0", FIRST, 1000)
    site.stop_all()
    site.start_all()
    total = site.total("replica@0", FIRST)
    return (
        total != 1010,
        f"expected a refusal, and 1010; reshard exited with {done.returncode}, and the total is {total}",
    )


main(case)
