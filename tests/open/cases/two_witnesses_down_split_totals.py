"""While two witnesses of three are down, replicas that take all updates, some updates and sums must hold the same
totals. With --restart the aggregator restarts meanwhile."""
import sys
import threading
import time

from nodes import Cluster, P, isolated, sleep


def dated():
    return "?from={0}&to={0}".format(time.time())


def main(root):
    c = Cluster(root, replicas=3, aggregators=1, options="--topics 2")
    head, *tables = c.file.read_text().replace('takes = "sums"\n', "").split("[[replica]]\n")
    kinds = {"all updates": "", "one topic": "serves_peers = false\n", "sums": 'takes = "sums"\n'}
    c.file.write_text(head + "".join("[[replica]]\n" + line + table for line, table in zip(kinds.values(), tables)))
    c.start(*(n for n in c.nodes() if n != ("replica", 1)))
    c.start(("replica", 1), after=["--subscribe", "0"])
    assert c.ready(seconds=20)
    mine, other = P(0), P(999)
    assert c.publish(0, {mine: (100, 1)}, dated()) == 200

    c.kill(*[("witness", 1), ("witness", 2)][: 1 if "--control" in sys.argv else 2])
    if "--restart" in sys.argv:
        c.kill(("aggregator", 0))
        c.start(("aggregator", 0))
    codes, threads = [], []
    for prefix in other, mine:
        threads.append(threading.Thread(target=lambda p=prefix: codes.append(c.publish(0, {p: (100, 1)}, dated()))))
        threads[-1].start()
        sleep(0.03)
    for thread in threads:
        thread.join()
    sleep(3)
    totals = {kind: c.read(r, [mine], local=True)[1] for r, kind in enumerate(kinds)}
    totals = {kind: answer[mine][1] for kind, answer in totals.items() if isinstance(answer, dict)}
    differ = len(set(totals.values())) > 1
    print(
        "BUG:" if differ else "ok:",
        f"3 s after the publishes ended with {codes}, the replicas' own packets are {totals}",
    )
    return int(differ)


isolated(main)
