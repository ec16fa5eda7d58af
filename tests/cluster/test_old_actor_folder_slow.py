"""The only actor starts on a folder that is older than thousands of unbans."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from ipaddress import ip_address

from harness import eventually
from test_orders import order

LIFTED, STANDING = "10.9.0.1/32", "10.9.0.2/32"


def test_a_lifted_ban_stays_lifted_and_the_other_stands(up, tmp_path):
    rules = f'version = 1\n[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n'
    actor = up(replicas=1, prefixes=["10.0.0.0/8"], rules=rules).replicas[0]

    def give(verb, prefix):
        eventually(lambda: order(actor, verb, prefix, request="once"))

    give("ban", LIFTED)
    give("ban", STANDING)
    actor.stop()
    shutil.copytree(actor.data_dir, tmp_path / "old")
    actor.start()
    give("unban", LIFTED)
    others = [str(ip_address("10.0.0.0") + number) for number in range(7800)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda prefix: [give(verb, prefix) for verb in ("ban", "unban")], others))
    actor.stop()
    shutil.rmtree(actor.data_dir)
    shutil.copytree(tmp_path / "old", actor.data_dir)
    actor.start()
    give("ban", "10.9.0.3/32")
    assert [ban["prefix"] for ban in actor.get("/v1/bans")["bans"]] == [STANDING, "10.9.0.3/32"]
