"""Promise: P4. Answers name a replica whose inputs have traffic uncounted for 300 ms, "whatever delays it".

Trigger: an sFlow router turns to another replica, which sets its samples aside for 3 s and counts them then.
Result: answers are fresh and name nobody meanwhile, even with max_silent_share = 0.
With --control the router stays.
"""

import re

from inputs_site import Exporter, udp
from nodes import Cluster, P, isolated, now, sleep, until
from saving_steps import CONTROL, verdict


def main(root):
    c = Cluster(root)
    text = re.sub(r"(?m)^max_silent_share = .*", "max_silent_share = 0", c.file.read_text())
    for replica in range(2):
        text += f'\n[[input]]\nreplicas = [{replica}]\nsflow = "127.0.0.1:{6343 + replica}"\n'
    c.file.write_text(text)
    c.up()
    router, sent, wrong, began = Exporter(), [], [], now()
    while now() < began + 14:
        router.to = ("127.0.0.1", 6343 + (now() > began + 8 and not CONTROL))
        router.send([router.sample(udp("10.0.1.7"), 1)])
        sent.append(now())
        code, answer = c.call(("replica", 2), f"/v1/totals?prefix={P(1)}")
        assert code == 200, answer
        lacking = sent[answer["totals"][0]["packets"] :]
        if lacking and sent[-1] - lacking[0] > 0.7 and answer["fresh"] and not answer["holding_publishers"]:
            wrong.append(sent[-1] - lacking[0])
        sleep(0.02)
    assert until(lambda: c.read(2, [P(1)])[1][P(1)][1] == len(sent), 5), "not all samples counted in the end"
    return verdict(
        wrong,
        f"expected no fresh answer to lack old samples, got {len(wrong)}, up to {max(wrong, default=0):.1f} s old",
    )


isolated(main)
