"""Promise: a shard that is down delays no flag, and a replica that lists topics flags floods in every topic.

Trigger: a replica whose only topic lies in shard 1 restarts while that shard is down.
Result: it flags no flood in the healthy shard 0.
With --control it lists both topics.
"""

from nodes import P, isolated, sleep
from saving_steps import CONTROL, verdict
from shards_rig import SECOND_SHARD, flags, flood, two_shards

LISTED = ("replica", 2)


def main(root):
    c = two_shards(root)
    c.file.write_text("[[replica]]\nserves_peers = false\n".join(c.file.read_text().rsplit("[[replica]]\n", 1)))
    topics = ["--subscribe", "1"] + ["0"] * CONTROL
    c.start(*c.nodes()[:-1])
    c.start(LISTED, after=topics)
    assert c.ready(seconds=20), "the cluster does not start"
    sleep(1)
    flood(c, 0, P(0))
    assert flags(c, 2, P(0)), "no flag before the fault"
    c.kill(LISTED, *SECOND_SHARD)
    c.start(LISTED, after=topics)
    sleep(5)
    flagged = 0
    for key in range(1, 6):
        flood(c, 0, P(key))
        assert flags(c, 1, P(key)), "no flag at the other replica"
        flagged += flags(c, 2, P(key))
    causes = c.status(LISTED)["detection"]["causes"]
    return verdict(flagged < 5, f"expected 5 flags in the healthy shard, got {flagged}, with the causes {causes}")


isolated(main)
