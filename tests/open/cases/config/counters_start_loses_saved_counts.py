"""Promise: a saved update is never lost, and tuning is changed by `apply` and a restart of each node (S2, S5, Y3).

Trigger: `apply` changes the tuning key `counters_start`. The nodes are restarted one at a time, as the command asks,
with publishes in between.
Result: publishes that got 200 are in no total, and the answers are marked fresh.
"""
import collections
from site_rig import CONTROL, PREFIXES, Site, edit, run, sleep, verdict


def main(root):
    site, answers = Site(root).found(), collections.Counter()
    edit(
        site.file,
        *(("registers = 65536", "registers = 4096") if CONTROL else ("counters_start = 0", "counters_start = 1000000")),
    )
    if site.cli("apply")[0] == 1:
        return verdict(not CONTROL, "a refusal, or every saved count", "a refusal")
    for node in site.nodes():
        site.restart(node)
        answers.update(site.publish("replica@2") for _ in range(10))
    sleep(2)
    reads = [site.call(n, "/v1/totals?prefix=" + PREFIXES[0])[1] for n in site.nodes(role="replica")]
    totals = [read["totals"][0]["packets"] for read in reads]
    return verdict(
        min(totals) >= answers[200],
        f"the {answers[200]} packets that were saved",
        f"{totals}, fresh: {[read['fresh'] for read in reads]}, and status finds {site.problems()}",
    )


run(main)
