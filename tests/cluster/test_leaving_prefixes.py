"""One `apply` that changes both the rules and the prefixes."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import V6, A, B, eventually
from test_actors import bans
from test_apply import Desk
from test_rules import VICTIM, exporting, flagged, rules
from test_unread_keys import flooding

BUSY = (10**6, 10**4)


def test_a_prefix_that_leaves_with_its_group_is_not_judged_by_the_default_limit(up):
    group = f'[[group]]\nname = "busy"\nprefixes = ["{A}", "{B}"]\npps = 1_000_000_000\n'
    cluster = up(replicas=1)
    desk, replica, done = Desk(cluster), cluster.replicas[0], threading.Event()

    def carry():
        while not done.wait(0.001):
            replica.publish({A: BUSY})

    desk.rules.write_text(rules(group))
    desk.run("apply")
    desk.rules.write_text(desk.rules.read_text().replace(group, ""))
    with ThreadPoolExecutor() as pool:
        for _ in range(3):
            pool.submit(carry)
        try:
            eventually(lambda: replica.totals([A])[A][1] > 0)
            desk.run("apply", *desk.table(B, V6, *(f"10.{i >> 8}.{i & 255}.0/24" for i in range(20_000))))
        finally:
            done.set()
    eventually(lambda: replica.publish({B: BUSY}) and B in flagged(replica))
    assert flagged(replica) == {B}


def apply(cluster, text: str, *prefixes: str) -> None:
    (cluster.dir / "rules.toml").touch()  # A desk needs one, and the nodes read theirs elsewhere.
    desk = Desk(cluster)
    desk.file.write_text(re.sub("rules_file = .*", 'rules_file = "rules.toml"', desk.file.read_text()))
    desk.rules.write_text(text)
    desk.run("apply", *desk.table(*prefixes))


def test_a_prefix_is_not_flagged_for_the_traffic_of_a_part_that_is_split_off(up):
    def busy(prefix: str) -> str:
        group = f'[[group]]\nname = "busy"\nprefixes = ["{prefix}"]\npps = 1_000_000_000\n'
        return rules(group, pps=500).replace("window_ms = 100", "window_ms = 1000")

    part = "192.0.2.0/25"
    cluster = up("--spare-keys", 2, replicas=2, rules=busy(A))
    with exporting(cluster, rate=100) as sample, flooding(sample, VICTIM):
        apply(cluster, busy(part), A, B, V6, part, *(f"10.{i >> 8}.{i & 255}.0/24" for i in range(5000)))
        with flooding(sample, B):
            eventually(lambda: all(B in flagged(replica) for replica in cluster.replicas))
    assert [flagged(replica) for replica in cluster.replicas] == [{B}, {B}]


def test_a_diversion_is_widened_to_a_prefix_that_comes_with_the_new_length(up, tmp_path):
    def diverting(length: int) -> str:
        return rules(
            f'[actions]\nlinger_ms = 600_000\njson_lines = "{tmp_path}/lines"\n'
            f'[[response]]\nname = "scrub"\nannounce_length_v4 = {length}\nnext_hop_v4 = "203.0.113.9"\n'
            f'[[group]]\nname = "acme"\nprefixes = ["192.0.2.0/{length}"]\nresponse = "scrub"\n'
        )

    cluster = up("--spare-keys", 2, replicas=1, rules=diverting(24))
    replica = cluster.replicas[0]
    with exporting(cluster, rate=100) as sample, flooding(sample, VICTIM):
        eventually(lambda: A in bans(replica))
        apply(cluster, diverting(23), A, B, V6, "192.0.3.0/24")
        eventually(lambda: list(bans(replica)) == ["192.0.2.0/23", A])
