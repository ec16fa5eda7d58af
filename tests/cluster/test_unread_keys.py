"""Added prefixes at an ingress that cannot yet, or can no longer, read them from the witnesses."""

import operator
import shutil
import signal
import threading
import time
from contextlib import contextmanager

import pytest
from harness import A, B, eventually
from test_actors import bans, outputs  # noqa: F401
from test_keys import NEW, paused, problems
from test_rules import exporting

INSIDE_A = "192.0.2.128/25"


@pytest.mark.parametrize("folder", ["empty", "old"])
@pytest.mark.parametrize("shape", ["plain", "shards", "shared exporter"])
def test_traffic_from_before_the_first_read_is_saved_under_its_own_prefix(up, folder, shape):
    cluster = up("--spare-keys", 2, "--shards", 2 if shape == "shards" else 1, replicas=2)
    ingress, other = cluster.replicas
    if shape == "shared exporter":
        cluster.file.write_text(cluster.file.read_text() + '\n[[input]]\nreplicas = [1]\nsflow = "127.0.0.3:6343"\n')
    with exporting(cluster, rate=1) as sample:
        ingress.stop(signal.SIGTERM)
        cluster.run("prefixes", "add", INSIDE_A, NEW[0])
        cluster.run("prefixes", "retire", B)
        if folder == "empty":
            shutil.rmtree(ingress.data_dir)
        with paused([other, *cluster.witnesses]):
            ingress.start()
            eventually(ingress.get, "/v1/status")
            for prefix in [INSIDE_A] * 4 + [NEW[0]] * 3 + [B] * 2 + [A]:
                sample(prefix)
            eventually(lambda: ingress.metric("traffic_matched") + ingress.metric("traffic_unmatched") == 10)
        eventually(ingress.ready)
    cluster.await_totals({INSIDE_A: (6000, 4), NEW[0]: (4500, 3), B: (0, 0), A: (1500, 1)})


@contextmanager
def flooding(sample, prefix):
    """Sends from a thread, so that no call to a node pauses the flood. Yields a list with the time of each sample."""
    times, ended = [], threading.Event()

    def send():
        while not ended.wait(0.002):
            sample(prefix)
            times.append(time.monotonic())

    sender = threading.Thread(target=send)
    sender.start()
    try:
        yield times
    finally:
        ended.set()
        sender.join()
        print(f"The flood's longest pause was {max(map(operator.sub, times[1:], times), default=0):.2f} s.")


@pytest.mark.parametrize("aggregators", [0, 1])
@pytest.mark.parametrize("shards", [1, 2])
def test_an_accepted_loss_ends_no_ban_and_no_count_at_an_added_prefix(up, outputs, shards, aggregators):  # noqa: F811
    shape = ("--spare-keys", 2, "--shards", shards, "--aggregators", aggregators)
    cluster = up(*shape, replicas=3, rules=outputs.rules("linger_ms = 4000\nactors = [0, 1]"))
    ingress, other, dead = cluster.replicas
    lost = cluster.witnesses[:2]
    added = NEW[1:3]
    cluster.run("prefixes", "add", *added)
    with exporting(cluster, rate=100) as sample, flooding(sample, added[0]) as first:
        eventually(bans, other)
        for node in [dead, *lost]:
            node.stop()
            shutil.rmtree(node.data_dir)
        for witness in lost:
            witness.start()
        eventually(lambda: all("accept-loss" in problems(witness) for witness in lost))
        cluster.run("accept-loss", *(("--shard", 0) if shards > 1 else ()))
        eventually(lambda: "refuse this node" in problems(ingress))
        with flooding(sample, added[1]) as second:
            eventually(lambda: len(bans(other)) == 2)
            time.sleep(5.5)
            assert "unban" not in outputs.logged() and len(bans(other)) == 2
    if shards == 2:
        sent = {prefix: (len(times) * 150_000, len(times) * 100) for prefix, times in zip(added, (first, second))}
        cluster.await_totals(sent, [ingress, other])
