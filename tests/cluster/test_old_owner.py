"""A replica that comes back, and does not know that another has its router."""

import shutil
import signal
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import eventually, exporter_table, need
from test_inputs import own_network  # noqa: F401
from test_owners import Site, site  # noqa: F401
from test_sflow import HOST, LAST, LAST_NET, SAMPLING, Router, flagged


def test_it_neither_doubles_nor_flags_while_the_witnesses_are_away(site: Site, tmp_path: Path) -> None:  # noqa: F811
    old, router = site.replicas[1], Router(1, site.to(1, 2))
    site.declare(1)
    old.stop(signal.SIGTERM)
    shutil.copytree(old.data_dir, tmp_path / "old")
    old.start()
    eventually(old.fresh)
    with router.playing(HOST, 0.7):
        site.await_owner(1, at=(1, 2))
        site.declare(2)
        site.await_owner(2, at=(1, 2))
        old.stop(signal.SIGTERM)
        shutil.rmtree(old.data_dir)
        shutil.copytree(tmp_path / "old", old.data_dir)
        for witness in site.cluster.witnesses[:2]:
            witness.pause()
        old.start()
        eventually(lambda: not old.refuses())
        time.sleep(5)
        for witness in site.cluster.witnesses[:2]:
            witness.send(signal.SIGCONT)
        eventually(old.fresh)
        site.await_owner(2, at=(1, 2))
    site.await_total(router)
    assert flagged(site.replicas[0]) == set()


def play_a_near_flood_and_a_true_one(site: Site, router: Router) -> None:  # noqa: F811
    old = site.replicas[1]
    old.start()
    eventually(lambda: old.log.read_text().count("started on") == 2)
    router.play(HOST, 0.7, 4000)
    router.play(LAST, 3, 2000)


@pytest.mark.usefixtures("own_network")
def test_one_that_missed_the_move_and_reaches_only_switches_raises_no_false_flag(site: Site) -> None:  # noqa: F811
    old, router = site.replicas[1], Router(1, site.to(1, 2))
    site.declare(1)
    with router.playing(HOST, 0.3):
        site.await_owner(1, at=(1, 2))
        old.stop()
        site.apply(exporter_table(2, sampling=SAMPLING, timeout_ms=0), status=None)
        site.await_owner(2, at=(2,))
    for witness in site.cluster.witnesses:
        witness.pause()
    ports = ", ".join(str(urlsplit(node.url).port) for node in site.cluster.nodes)
    rule = f"type filter hook input priority 0; tcp dport {{ {ports} }} drop;"
    subprocess.run([need("nft"), f"table ip cut {{ chain in {{ {rule} }}; }}"], check=True)
    play_a_near_flood_and_a_true_one(site, router)
    subprocess.run(["nft", "delete table ip cut"], check=True)
    assert eventually(flagged, site.replicas[0]) == {LAST_NET}
    assert "another replica may have taken it over" in old.log.read_text()


def test_nor_does_one_that_starts_with_no_witnesses_while_its_standby_counts(site: Site) -> None:  # noqa: F811
    router = Router(1, site.to(1, 2))
    site.declare(1, standby=2)
    with router.playing(HOST, 0.3):
        site.await_owner(1, at=(1, 2))
        site.replicas[1].stop(signal.SIGTERM)
        site.await_owner(2, at=(2,))
    for witness in site.cluster.witnesses:
        witness.pause()
    play_a_near_flood_and_a_true_one(site, router)
    assert eventually(flagged, site.replicas[0]) == {LAST_NET}
