"""Added variables outlive faults at nodes that never used them, and are refused where memory would not hold them."""

import json
import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import PATIENCE_S, eventually, need
from test_inputs import own_network  # noqa: F401


def put(replica, variable, key):
    body = json.dumps({"counts": [{"key": key, "bytes": 1500, "packets": 3}]})
    return replica.call(f"/v1/publish?variable={variable}", body)[0]


def put_until_taken(replica, variable, key):
    """A replica refuses while nothing has been saved for a second, and a refused call counts nothing."""
    deadline = time.monotonic() + PATIENCE_S
    while (status := put(replica, variable, key)) == 503 and time.monotonic() < deadline:
        time.sleep(0.02)
    return status


def packets(replica, variable, key):
    return replica.get(f"/v1/totals?variable={variable}&keys={key}")["totals"][0]["packets"]


def test_a_backup_from_a_replica_has_a_variable_that_it_never_used(up, tmp_path):
    cluster = up()
    user, other = cluster.replicas[:2]
    cluster.run("variables", "add", "errors", "--keys", 8)
    assert put(user, "errors", 7) == 200
    for replica in cluster.replicas[1:]:
        eventually(replica.fresh)
    cluster.run("variables", "add", "last", "--keys", 8)
    for node in (user, *cluster.witnesses):
        node.stop()
        shutil.rmtree(node.data_dir)
    cluster.run("backup", tmp_path / "backup")
    for node in (user, *cluster.witnesses):
        node.start()
    for node in cluster.witnesses:
        eventually(node.get, "/v1/status")
    cluster.run("restore", tmp_path / "backup")
    eventually(lambda: packets(user, "errors", 7) == 3)
    assert [it["name"] for it in eventually(other.get, "/v1/variables")["variables"]] == ["traffic", "errors", "last"]


@pytest.mark.parametrize("role", ["witnesses", "replicas"])
def test_growth_is_refused_if_one_node_lacks_the_memory(up, role):
    cluster = up(replicas=2)
    small = getattr(cluster, role)[-1]
    small.argv = [need("prlimit"), f"--data={3 << 29}", *small.argv]
    small.restart()
    said = cluster.run("variables", "add", "big", "--keys", 60_000_000, status=1).stderr
    assert "has the memory for" in said
    assert put(cluster.replicas[0], "big", 59_999_999) == 404
    cluster.run("variables", "add", "big", "--keys", 60_000)
    assert put(cluster.replicas[0], "big", 59_999) == 200


def test_a_limit_on_data_that_could_hold_the_whole_real_time_heap_is_not_spent_on_it(up):
    witness = up(replicas=1).witnesses[0]
    witness.argv = [need("prlimit"), f"--data={2560 << 20}", *witness.argv]
    witness.restart()
    eventually(witness.ready)
    status = Path(f"/proc/{witness.process.pid}/status").read_text()
    assert int(status.partition("VmData:")[2].split()[0]) < 1 << 20


@pytest.mark.parametrize("options", [(), ("--aggregators", 1)], ids=["updates", "sums"])
@pytest.mark.parametrize("role", ["witnesses", "replicas"])
def test_a_node_that_was_down_while_a_variable_outgrew_its_memory_stops_and_says_so(up, role, options):
    cluster = up(*options, replicas=2)
    small = getattr(cluster, role)[-1]
    small.stop()
    cluster.run("variables", "add", "big", "--keys", 30_000_000)
    # Each node first takes 480 MB, which on a busy host outlasts the wait of one call.
    assert put_until_taken(cluster.replicas[0], "big", 29_999_999) in (200, 504)
    eventually(lambda: packets(cluster.replicas[0], "big", 29_999_999) == 3)
    for _ in range(2):
        limited = [need("prlimit"), f"--data={1 << 29}", "--core=0", *small.argv]
        ended = subprocess.run(limited, capture_output=True, text=True, timeout=120, check=False)
        assert (ended.returncode, "has run out of memory" in ended.stderr) == (1, True), ended.stderr
    small.start()
    assert put_until_taken(cluster.replicas[0], "big", 29_999_999) in (200, 504)
    eventually(small.ready)
    eventually(lambda: packets(cluster.replicas[-1], "big", 29_999_999) == 6)


def test_the_most_keys_that_are_accepted_can_all_be_counted_backed_up_and_passed_on(up, tmp_path):
    cluster = up(replicas=1)
    for witness in cluster.witnesses:
        witness.argv = [need("prlimit"), f"--data={768 << 20}", *witness.argv]
        witness.restart()
        eventually(witness.ready)
    said = cluster.run("variables", "add", "big", "--keys", 60_000_000, status=1).stderr
    keys = int(said.partition("has the memory for ")[2].split()[0]) // 10_000 * 10_000 - 10_000
    cluster.run("variables", "add", "big", "--keys", keys)
    # Random counts make the largest images.
    counts = [f',"bytes":{random.getrandbits(63)},"packets":{random.getrandbits(63)}}}' for _ in range(10_000)]
    for first in range(0, keys, len(counts)):
        body = '{"counts":[' + ",".join(f'{{"key":{key}{rest}' for key, rest in enumerate(counts, first)) + "]}"
        eventually(lambda: cluster.replicas[0].call("/v1/publish?variable=big", body)[0] in (200, 504))
    eventually(lambda: packets(cluster.replicas[0], "big", keys - 1) > 0)
    cluster.replicas[0].stop()
    cluster.run("backup", tmp_path / "backup")
    emptied = cluster.witnesses[0]
    emptied.stop()
    shutil.rmtree(emptied.data_dir)
    cluster.replicas[0].start()
    emptied.start()
    for witness in cluster.witnesses:
        eventually(witness.ready)


def test_a_variable_is_added_while_the_first_witness_is_cut_off(own_network, up):  # noqa: F811
    cluster = up(replicas=1)
    port = cluster.witnesses[0].url.rpartition(":")[2]
    table = f"table ip cut {{ chain in {{ type filter hook input priority 0; udp dport {port} drop; }}; }}"
    subprocess.run([need("nft"), table], check=True)
    cluster.run("variables", "add", "errors", "--keys", 8)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    assert put(cluster.replicas[0], "errors", 7) == 200


def test_calls_that_cannot_be_undone_refuse_options_in_a_body(up):
    cluster = up(replicas=1)
    assert cluster.replicas[0].call("/v1/declare?variable=errors&keys=8", '{"schema": "v2"}')[0] == 400
    assert put(cluster.replicas[0], "errors", 7) == 404
    assert cluster.witnesses[0].call("/v1/accept-loss", '{"dry_run": true}')[0] == 400
