"""Commands and bans that come while `apply` is at work."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PROGRAM, A, B, eventually
from test_apply import Desk
from test_rules import rules


def table(size):
    return [f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(size)]


def status_of(desk, *words):
    return subprocess.run([PROGRAM, *map(str, words), "--cluster", desk.file], capture_output=True).returncode


def test_counters_start_is_not_applied(up):
    desk = Desk(up(replicas=1))
    desk.file.write_text(desk.file.read_text().replace("counters_start = 0", "counters_start = 1000"))
    assert "counters_start" in desk.run("apply", status=1).stderr


def test_two_tables_that_are_applied_together_are_not_mixed(up):
    cluster = up("--shards", 2, "--spare-keys", 0, replicas=1, prefixes=[A, B])
    desks = {prefix: Desk(cluster, f"desk-{nth}") for nth, prefix in enumerate((A, B))}
    for _ in range(10):
        with ThreadPoolExecutor() as pool:
            codes = list(pool.map(lambda own: status_of(desks[own], "apply", *desks[own].table(own)), desks))
        tracked = [prefix for prefix in desks if cluster.replicas[0].publish({prefix: (1, 1)})[0] != 404]
        assert any(codes) or len(tracked) == 1
        cluster.run("prefixes", "add", A, B)


def test_a_retirement_that_began_under_earlier_rules_must_begin_again(up):
    cluster = up("--shards", 2, "--spare-keys", 0, replicas=2, prefixes=[A, B])
    replica = cluster.replicas[1]
    for prefix in (A, B):
        base = replica.call("/v1/peer/prefixes", f"retire {prefix}")[1]["base"]
        cluster.run("apply")
        status, answer = replica.call(f"/v1/peer/prefixes?base={base}", f"retire {prefix}")
        assert status == 409 and "base" in answer


def test_bans_that_are_confirmed_meanwhile_keep_their_prefixes(up, tmp_path):
    leaving = [f"10.{n >> 8}.{n & 255}.0/24" for n in range(500)]
    cluster = up(replicas=2, prefixes=leaving, rules=rules(f'[actions]\njson_lines = "{tmp_path}/lines"'))
    (tmp_path / "table").write_text("\n".join(table(200_000)))
    confirmed = set()
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(cluster.run, "apply", "--prefixes", tmp_path / "table")
        while leaving and not applying.done():
            address = leaving.pop().replace(".0/24", ".7/32")
            status, answer = cluster.replicas[1].call("/v1/ban", f'{{"prefix": "{address}"}}')
            if status == 200 and not answer.get("warning"):
                confirmed.add(address)
            time.sleep(0.02)
        applying.result()
    assert confirmed
    eventually(lambda: confirmed <= {ban["prefix"] for ban in cluster.replicas[0].get("/v1/bans")["bans"]})
