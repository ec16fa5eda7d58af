"""With sums, a replica reads 16,384 keys in each call while 1% of all datagrams are lost. Most reads must give an
answer, and a fresh one. The control has no loss."""
import subprocess
from pathlib import Path

from clients_rig import Backbone, build
from kit import Net
from nodes import isolated, sh, sleep
from saving_steps import CONTROL, verdict


def main(root):
    sh("ip link set lo gso_max_segs 1")  # Loopback would otherwise carry, and lose, a batch of datagrams as one packet.
    program = build(Path(__file__).resolve().with_name("large_reader.cpp"), root)
    cluster = Backbone(root, [("flows", 2_000_000, 1)], ['takes = "sums"'], aggregators=2).start()
    replica = cluster.spawn([program, cluster.file, 0], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert replica.stdout.readline() == "ready\n", "the replica did not start"
    sleep(2)
    Net().set("loss", [] if CONTROL else ["meta l4proto udp numgen random mod 100 < 1"])
    for keys in (1, 1000, 16384):
        print(f"1 {keys} 6 50", file=replica.stdin, flush=True)
        fresh, stale, empty, slowest = map(int, replica.stdout.readline().split())
        print(f"{keys} keys: {fresh} fresh, {stale} stale, {empty} with no answer; the slowest took {slowest} ms")
    return verdict(
        fresh < stale + empty, f"of {fresh + stale + empty} large reads, {fresh} were fresh and {empty} gave nothing"
    )


isolated(main)
