"""Promise H1: `tallycast attacks` lists up to 10,000 attacks.
Trigger: four actors each have 10,000 attacks of about ten seconds, and the operator asks for all of them.
Result: the command says that no replica answers, although all are healthy. The control asks for 100."""
import nodes
from pathlib import Path
from record_site import LIMIT, NETFLOW, Site
from actions_rig import CONTROL, replica, run
from nodes import now, sleep
import os


def processor_seconds(site):
    fields = Path(f"/proc/{site.procs[replica(3)].pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main(root):
    site = Site(root, LIMIT + "[actions]\nactors = [0, 1, 2, 3]\n", NETFLOW, prefixes=10240).up()
    site.idle(3)
    for first in range(16, 10016, 2000):
        for _ in range(10):
            began = now()
            for start in range(first, first + 2000, 25):
                site.export(*[(nodes.P(i)[:-4] + "7", 5000, 0.1) for i in range(start, start + 25)])
                sleep(max(0, began + (start + 25 - first) / 2000 - now()))
    site.idle(8)
    count, before, began = 100 if CONTROL else 10000, processor_seconds(site), now()
    code, answer = site.call(replica(3), f"/v1/attacks?count={count}", timeout=40)
    print(
        f"HTTP gave {code} and {len(answer.get('attacks', []))} attacks in {now() - began:.1f} s, with"
        f" {processor_seconds(site) - before:.1f} s of the replica's processor time"
    )
    code, text = site.cli("attacks", "--count", count)
    lines = text.splitlines()
    return (
        code != 0 or len(lines) < 0.99 * count,
        f"expected {count} attacks; got exit {code} and {len(lines)} lines: {lines[-1][:40]}",
    )


run(main)
