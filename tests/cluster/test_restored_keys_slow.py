"""An ingress counts for added prefixes from its start, when a restore may have given their keys to others."""

import shutil
import signal
import socket

import pytest
from harness import A, eventually, frame_to, sflow_datagram
from test_keys import NEW, paused, problems

OLD, LATER = NEW[:2]


@pytest.fixture
def router():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter:
        exporter.bind(("127.0.0.1", 0))
        yield exporter


def collector_of(router):
    return "127.0.0.2", router.getsockname()[1]


def add(cluster, prefix, status=0):
    cluster.run("prefixes", "add", prefix, status=status)
    eventually(cluster.replicas[1].save, {prefix: (700, 7)})


def with_ingress(up, router):
    cluster = up(replicas=2)
    cluster.add_input('sflow = "%s:%d"' % collector_of(router))
    return cluster


def start_and_count(ingress, router):
    """It counts one packet for OLD and one for A."""
    ingress.start()
    eventually(ingress.get, "/v1/status")
    router.sendto(sflow_datagram([frame_to(OLD, 200), frame_to(A, 200)], 1), collector_of(router))
    eventually(lambda: ingress.metric("traffic_matched") == 2)


def restore_without_ingress(cluster, tmp_path):
    """LATER takes the key of OLD. Returns the folder of the ingress, which is off and still has OLD there."""
    ingress, other = cluster.replicas
    backup = shutil.copytree(cluster.dir, tmp_path / "backup", ignore=lambda at, names: set(names) & {"data"})
    for witness in cluster.witnesses:
        witness.stop()
        shutil.copytree(witness.data_dir, tmp_path / f"backup-{witness.id}")
        witness.start()
        eventually(witness.ready)
    add(cluster, OLD)
    eventually((ingress.data_dir / "confirmed-prefixes").exists)
    for node in (*cluster.replicas, *cluster.witnesses):
        node.stop()
    own = shutil.copytree(backup, tmp_path / "own")
    for file in filter(lambda file: file.is_file(), list(cluster.dir.iterdir())):
        shutil.copy(file, own)
        shutil.copy(backup / file.name, file) if (backup / file.name).exists() else file.unlink()
    for witness in cluster.witnesses:
        shutil.rmtree(witness.data_dir)
        ((tmp_path / f"backup-{witness.id}").rename(witness.data_dir) / "restored").write_text("monday\n")
        witness.start()
    other.start()
    eventually(other.ready)
    add(cluster, LATER, status=1)

    (own / "cluster.toml").write_text(cluster.file.read_text())
    shutil.copytree(ingress.data_dir, own / ingress.data_dir.relative_to(cluster.dir), dirs_exist_ok=True)
    ingress.argv[ingress.argv.index(str(cluster.file))] = str(own / "cluster.toml")
    return own


@pytest.mark.xfail(reason="journal/bugs/1445-ingress-off-during-a-restore.md is open")
def test_an_ingress_that_was_off_during_a_restore_saves_nothing_under_another_prefix(up, router, tmp_path):
    cluster = with_ingress(up, router)
    own = restore_without_ingress(cluster, tmp_path)
    ingress, other = cluster.replicas
    with paused([*cluster.witnesses, other]):
        start_and_count(ingress, router)
    eventually(lambda: "Not counting or answering" in problems(ingress))
    cluster.await_totals({A: (200, 1)}, [other])
    assert other.totals([LATER]) == {LATER: (700, 7)}

    for file in cluster.dir.glob("*changes*"):
        shutil.copy(file, own)
    ingress.send(signal.SIGHUP)
    eventually(ingress.ready)
    router.sendto(sflow_datagram([frame_to(LATER, 300)], 1), collector_of(router))
    cluster.await_totals({LATER: (1000, 8)})
