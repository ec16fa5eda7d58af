"""A cluster from `init` begins on empty folders once, and never again."""

import shutil
import signal
import socket
import subprocess
import time
import tomllib
from contextlib import contextmanager

import pytest
from harness import PROGRAM, A, Node, eventually, is_sanitized, need, run


@contextmanager
def running_nodes(site):
    """Yields the nodes, of which the only replica is the last."""
    file, token = site / "cluster.toml", (site / "api-token").read_text().strip()
    nodes = []
    try:
        for role in ("switch", "witness", "replica"):
            for number, spec in enumerate(tomllib.loads(file.read_text())[role]):
                argv = [PROGRAM, role, "--cluster", str(file), "--id", str(number)]
                scheme = "http" if spec["http"].startswith("127.") else "https"
                entry = dict(role=role, id=number, pid=0, http=f"{scheme}://{spec['http']}", argv=argv)
                nodes.append(Node({**entry, "data_dir": "", "log": site / "log"}, token))
                nodes[-1].start()
        yield nodes
    finally:
        for node in nodes:
            kill(node)


@contextmanager
def running(site):
    with running_nodes(site) as nodes:
        yield nodes[-1]


def kill(node):
    node.process.kill()
    node.process.wait()


def init(tmp_path, host, *options):
    (tmp_path / "list").write_text(f"{A}\n")
    place = ("--hosts", host, "--port", 7460, "--data-dir", tmp_path / "data")
    run("init", "--dir", tmp_path / "site", "--prefixes", tmp_path / "list", *place, *options)
    return tmp_path / "site"


def found(site):
    return run("found", "--cluster", site / "cluster.toml").stdout


def preloading(tmp_path, function):
    """The environment of a node in which this C function takes the place of the system's."""
    if is_sanitized():
        pytest.skip("a sanitizer must be the first library")
    library, source = tmp_path / "preloaded.so", f"#include <unistd.h>\n{function}"
    subprocess.run([need("cc"), "-shared", "-fPIC", "-xc", "-o", library, "-"], input=source, text=True, check=True)
    return {"LD_PRELOAD": str(library)}


def assert_waits(site, replica, advice="accept-loss"):
    def status():
        command = [PROGRAM, "status", "--cluster", site / "cluster.toml"]
        return subprocess.run(command, capture_output=True, text=True).stdout

    eventually(lambda: replica.ready() or advice in status())
    assert replica.read([A])[0] == 503


def assert_never_begins_again(site):
    shutil.rmtree(site.parent / "data")
    with running(site) as replica:
        assert_waits(site, replica)
        assert "nothing was changed" in found(site)
        assert_waits(site, replica)


@pytest.fixture
def host():
    """An address of this test's own network that is not on loopback."""
    command = ["ip", "address", "add", "198.18.0.1/32", "dev", "lo"]
    if len(socket.if_nameindex()) > 1 or subprocess.run(command).returncode != 0:
        pytest.skip("needs a network namespace of its own")
    yield "198.18.0.1"
    subprocess.run(["ip", "address", "delete", *command[3:]], check=True)


@pytest.mark.parametrize("shards", [1, 2])
def test_witnesses_that_all_lose_their_folders_do_not_count_from_zero(tmp_path, shards):
    site = init(tmp_path, "127.0.0.1", "--shards", shards)
    with running(site) as replica:
        eventually(replica.ready)
        replica.save({A: (700, 7)})
    assert_never_begins_again(site)


@pytest.mark.parametrize("shards", [1, 2])
def test_witnesses_on_other_addresses_begin_only_when_told_and_only_once(tmp_path, host, shards):
    site = init(tmp_path, host, "--shards", shards)
    with running(site) as replica:
        assert_waits(site, replica, "tallycast found")
        assert "is founded" in found(site)
        eventually(replica.ready)
        replica.save({A: (700, 7)})
    assert_never_begins_again(site)


def test_a_cluster_begins_though_a_witness_restarts_as_soon_as_it_is_founded(tmp_path, host):
    site = init(tmp_path, host)
    with running_nodes(site) as (*_, first, _, _, replica):
        assert "is founded" in found(site)
        kill(first)
        first.start()
        eventually(lambda: first.ready() and replica.ready())


def test_a_power_cut_as_found_returns_leaves_a_cluster_that_starts(tmp_path, host):
    slow = preloading(tmp_path, "int fdatasync(int fd) { usleep(300000); return fsync(fd); }")
    site = init(tmp_path, host)
    with running_nodes(site) as (*_, second, third, _):
        for witness in (second, third):
            kill(witness)
            witness.start(environment=slow)
        assert "is founded" in found(site)
    with running(site) as replica:
        eventually(replica.ready)


def test_found_waits_for_a_slow_disk(tmp_path, host):
    slow = preloading(tmp_path, "int fsync(int fd) { usleep(200000); return fdatasync(fd); }")
    site = init(tmp_path, host)
    with running_nodes(site) as (*_, third, replica):
        kill(third)
        third.start(environment=slow)
        assert "is founded" in found(site)
        eventually(replica.ready)


def test_witnesses_save_nothing_until_their_own_file_has_the_identity(tmp_path, host):
    site = init(tmp_path, host)
    cut_short, operators = (shutil.copytree(site, tmp_path / name) for name in ("cut-short", "operators"))
    with running(site) as replica:
        for copy in (cut_short, operators):
            assert "Copy that file" in found(copy)
        assert_waits(site, replica, "no identity")
        assert not list(tmp_path.glob("data/*/checkpoint"))
        shutil.copy(operators / "cluster.toml", site)
        eventually(replica.ready)
        assert "when the cluster was founded" in eventually(run, "status", "--cluster", site / "cluster.toml").stdout


@pytest.mark.parametrize("shards", [1, 2])
def test_a_copy_from_before_the_founding_does_not_found_again_though_no_disk_is_mounted(tmp_path, host, shards):
    site = init(tmp_path, host, "--shards", shards)
    copy = shutil.copytree(site, tmp_path / "copy")
    with running(site) as replica:
        found(site)
        eventually(replica.ready)
    shutil.rmtree(tmp_path / "data")
    with running(site) as replica:
        assert "founded before" in found(copy)
        assert_waits(site, replica)


def test_such_a_copy_on_every_host_loses_nothing(tmp_path, host):
    site = init(tmp_path, host)
    unfounded = (site / "cluster.toml").read_text()
    with running(site) as replica:
        found(site)
        eventually(replica.ready)
        replica.save({A: (700, 7)})
    (site / "cluster.toml").write_text(unfounded)
    with running(site) as replica:
        assert "founded before" in found(site)
        eventually(replica.ready)
        assert replica.totals([A]) == {A: (700, 7)}
        eventually(lambda: any(file.stat().st_size for file in tmp_path.glob("data/*/marks")))
    (site / "cluster.toml").write_text(unfounded)
    for folder in tmp_path.glob("data/witness-*"):
        shutil.rmtree(folder)
    with running(site) as replica:
        found(site)
        assert_waits(site, replica)


def test_witnesses_that_start_without_their_disks_wait_for_them_though_a_replica_runs(tmp_path):
    site, data, disks = init(tmp_path, "127.0.0.1"), tmp_path / "data", tmp_path / "disks"
    with running_nodes(site) as (*_, first, second, third, replica):
        witnesses = (first, second, third)
        eventually(lambda: all(node.ready() for node in (*witnesses, replica)))
        replica.save({A: (700, 7)})
        disks.mkdir()
        for witness in witnesses:
            kill(witness)
        for folder in list(data.glob("witness-*")):
            folder.rename(disks / folder.name)
        for witness in witnesses:
            witness.start()
        time.sleep(3)
        assert not any(witness.ready() for witness in witnesses)
        assert not list(data.glob("witness-*/checkpoint"))
    for folder in list(disks.iterdir()):
        shutil.rmtree(data / folder.name)
        folder.rename(data / folder.name)
    with running(site) as replica:
        eventually(replica.ready)
        assert replica.totals([A]) == {A: (700, 7)}


def test_a_file_that_an_earlier_init_left_unmarked_counts_as_founded(tmp_path, host):
    site = init(tmp_path, host)
    (site / "cluster.toml").write_text((site / "cluster.toml").read_text().replace("version = 2", "version = 1"))
    with running(site) as replica:
        assert_waits(site, replica)
        assert "nothing was changed" in found(site)


def test_copies_of_folders_that_were_prepared_and_never_used_do_not_count_from_zero(up):
    cluster = up(replicas=3)
    cluster.replicas[0].save({A: (700, 7)})
    newcomer, *others = reversed(cluster.replicas)
    identity = tomllib.loads(cluster.file.read_text())["identity"]
    for node in (*cluster.witnesses, *cluster.replicas):
        node.stop(signal.SIGTERM)
    shutil.rmtree(newcomer.data_dir)
    for witness in cluster.witnesses:
        witness.data_dir.rename(witness.data_dir.with_suffix(".true"))
        witness.data_dir.mkdir()
        (witness.data_dir / "founding").write_text(f"{identity}\n")
    for node in (newcomer, *cluster.witnesses):
        node.start()
    eventually(lambda: newcomer.ready() or "does not answer. Start" in str(cluster.witnesses[0].get("/v1/status")))
    assert newcomer.publish({A: (1, 1)})[0] == 503
    for replica in others:
        replica.start()
    eventually(lambda: "saved updates may be lost" in " ".join(cluster.run("status", status=1).stdout.split()))
    for witness in cluster.witnesses:
        witness.stop()
        shutil.rmtree(witness.data_dir)
        witness.data_dir.with_suffix(".true").rename(witness.data_dir)
        witness.start()
    cluster.await_totals({A: (700, 7)})
