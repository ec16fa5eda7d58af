"""The rescue of a cluster whose witnesses have all lost their folders."""

import glob
import shutil
import signal
import time

import pytest
from harness import A, B, eventually, is_sanitized
from hosted import LOW, await_problem, await_ready, hosted, lose_folders, own_network, start  # noqa: F401
from test_backup import save
from test_rules import exporting

LONGER_THAN_A_GRANT_S = 3.5
SILENT = 58


def test_an_accepted_loss_follows_a_restore_though_the_new_hosts_clocks_are_behind(hosted, tmp_path):  # noqa: F811
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries or is_sanitized():
        pytest.skip("libfaketime is not installed, or cannot be preloaded under a sanitizer")
    site = hosted()
    site.run("backup", tmp_path / "backup")
    founded = site.witnesses[0].get("/v1/status")["history"]["generation"]
    eventually(lambda: time.time() > founded + 2)
    site.run("restore", tmp_path / "backup")
    save(site, {LOW: (10, 1)})
    # A restore is dated a second ahead, and this host's clock must not be behind it too.
    restored = site.witnesses[0].get("/v1/status")["history"]["generation"]
    eventually(lambda: time.time() > restored)
    site.stop()
    for witness in site.witnesses:
        shutil.rmtree(witness.data_dir)
    start(site.switches)
    behind = {"FAKETIME": "-1d", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    for witness in site.witnesses:
        witness.start(environment={"LD_PRELOAD": libraries[0], **behind})
    await_problem(site.witnesses, "All three")
    site.run("accept-loss")
    await_ready(site.witnesses)
    start(site.replicas)
    await_ready(site.nodes)
    save(site, {LOW: (1, 1)})
    site.await_totals({LOW: (1, 1)})


def test_a_restore_says_that_the_witnesses_still_wait_for_replicas(hosted, tmp_path):  # noqa: F811
    site = hosted()
    site.run("backup", tmp_path / "backup")
    site.stop(signal.SIGKILL)
    for witness in site.witnesses:
        shutil.rmtree(witness.data_dir)
    start([*site.switches, *site.witnesses])
    assert "Nothing is saved yet" in site.run("restore", tmp_path / "backup").stdout
    site.run("accept-loss")
    await_ready(site.witnesses)


def test_silent_hosts_are_probed_together(hosted, tmp_path):  # noqa: F811
    site = hosted(founded=False)
    table = '\n[[replica]]\naddress = "198.18.0.3:{0}"\nhttp = "198.18.0.3:{0}"\ndata_dir = "data/{0}"\n'
    site.file.write_text(site.file.read_text() + "".join(map(table.format, range(8000, 8000 + SILENT))))
    with site.dropping(f"tcp dport 8000-{8000 + SILENT}"):
        began = time.monotonic()
        assert "no node can give" in site.run("backup", tmp_path / "backup", status=1).stderr
    assert time.monotonic() - began < SILENT, "a second for each"


def test_a_restore_counts_no_sample_without_a_grant_and_logs_their_packets(up, tmp_path):
    """The replica cannot know whether another has taken the router meanwhile."""
    cluster = up(replicas=2)
    ingress = cluster.replicas[0]
    with exporting(cluster, 1) as sample:
        sample(A)
        cluster.await_totals({A: (1500, 1)})
        lose_folders(cluster.witnesses)
        time.sleep(LONGER_THAN_A_GRANT_S)
        sample(A)
        eventually(lambda: ingress.metric("traffic_matched_packets") == 2)
        cluster.run("backup", tmp_path / "backup")
        start(cluster.witnesses)
        cluster.run("restore", tmp_path / "backup")
        assert "leaving out 1 packets" in ingress.log.read_text()
        eventually(ingress.fresh)
        sample(B)
        cluster.await_totals({A: (1500, 1), B: (1500, 1)})
