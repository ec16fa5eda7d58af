"""What `backup` and `restore` may not take on trust: a witness's word, or their own host's clock, dates and ports."""

import shutil
import signal
import subprocess
from pathlib import Path

from harness import PATIENCE_S, PROGRAM, A, eventually
from hosted import LOW, address, await_problem, await_ready, hosted, own_network, start  # noqa: F401
from test_backup import save
from test_founding import preloading

CLOCK_AN_HOUR_BEHIND = """
#include <sys/syscall.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  now->tv_sec -= clock == CLOCK_REALTIME ? 3600 : 0;
  return result;
}"""


def test_a_hung_disk_vouches_for_no_backup(hosted, tmp_path):  # noqa: F811
    hung = tmp_path / "hung"
    sick = preloading(
        tmp_path, f'int fdatasync(int fd) {{ while (!access("{hung}", 0)) usleep(9000); return fsync(fd); }}'
    )
    site = hosted()
    first, second, third = site.witnesses
    second.restart(environment=sick)
    hung.touch()
    await_problem([second], "disk is stalled")
    ends = [f"ip saddr {address(one)} ip daddr {address(other)}" for one, other in ((1, 3), (3, 1))]
    apart = [f"{ends[0]} udp sport {site.port(first)} udp dport {site.port(third)}"]
    apart += [f"{ends[1]} udp sport {site.port(third)} udp dport {site.port(first)}"]
    with site.dropping(*apart):
        save(site, {LOW: (1500, 1)})
        site.run("backup", tmp_path / "backup")
    hung.unlink()
    site.run("restore", tmp_path / "backup")
    site.await_totals({LOW: (1500, 1)})


def test_a_restore_from_a_host_whose_clock_is_behind_begins_a_later_history(hosted, tmp_path):  # noqa: F811
    behind = preloading(tmp_path, CLOCK_AN_HOUR_BEHIND)
    site = hosted()
    save(site, {LOW: (10, 1)})
    site.run("backup", tmp_path / "backup")
    site.stop()
    for witness in site.witnesses:
        shutil.rmtree(witness.data_dir)
    start([*site.switches, *site.witnesses])
    command = [PROGRAM, "restore", tmp_path / "backup", "--cluster", site.file]
    subprocess.run(command, env=behind, check=True, timeout=PATIENCE_S)
    start(site.replicas)
    site.await_totals({LOW: (10, 1)})


def test_a_dead_witness_is_not_on_this_host_because_its_address_can_be_bound(hosted, tmp_path):  # noqa: F811
    site = hosted()
    site.run("backup", tmp_path / "backup")
    save(site, {LOW: (10, 1)})
    for node in (site.replicas[2], site.witnesses[2]):
        node.stop()
    subprocess.run(["ip", "address", "delete", f"{address(3)}/32", "dev", "lo"], check=True)
    Path("/proc/sys/net/ipv4/ip_nonlocal_bind").write_text("1")
    assert "Nothing was changed" in site.run("restore", tmp_path / "backup", status=1).stderr
    site.await_totals({LOW: (10, 1)}, site.replicas[:2])


def test_copies_of_folders_are_not_dated_by_their_files(hosted, tmp_path):  # noqa: F811
    site = hosted()
    save(site, {LOW: (10, 1)})
    site.stop()
    for witness in site.witnesses:
        shutil.copytree(witness.data_dir, tmp_path / "copies" / witness.data_dir.name)
    start(site.nodes)
    await_ready(site.nodes)
    save(site, {LOW: (1000, 1)})
    for file in tmp_path.glob("copies/*/*"):
        file.touch()
    assert "saved before an unknown time" in site.run("restore", tmp_path / "copies").stdout
    site.await_totals({LOW: (10, 1)})


def test_the_prefixes_that_a_backup_lacks_are_all_listed_though_one_shard_answers_late(hosted, tmp_path):  # noqa: F811
    site = hosted("--shards", 2, "--spare-keys", 100)
    added = {f"10.8.{third}.0/24" for third in range(40)}
    replica, late = site.replicas[0], site.witnesses[4:]
    site.run("backup", tmp_path / "backup")
    site.run("prefixes", "add", *added)
    eventually(lambda: replica.read(added)[0] == 200)
    for node in site.replicas:
        node.stop(signal.SIGTERM)
    site.run("restore", tmp_path / "backup")
    for witness in late:
        witness.stop()
    start(site.replicas)
    listed = replica.data_dir / "lost-prefixes.txt"
    eventually(listed.exists)
    assert set(listed.read_text().split()) < added
    start(late)
    eventually(lambda: set(listed.read_text().split()) == added)


def test_every_replica_that_misses_a_restore_is_named(hosted, tmp_path):  # noqa: F811
    site = hosted(hosts=6)
    site.run("backup", tmp_path / "backup")
    for replica in site.replicas:
        replica.stop()
    assert ", ".join(f"replica {number}" for number in range(6)) in site.run("restore", tmp_path / "backup").stdout


def test_a_slow_clock_does_not_let_folders_from_before_a_restore_be_resharded(up, tmp_path):
    behind = preloading(tmp_path, CLOCK_AN_HOUR_BEHIND)
    cluster = up(replicas=1)
    cluster.run("backup", tmp_path / "backup")
    for _ in range(2):
        cluster.run("restore", tmp_path / "backup")
    save(cluster, {A: (1, 1)})
    cluster.stop()
    for witness in cluster.witnesses:
        old = (witness.data_dir / "before-restore-1").rename(tmp_path / "old")
        shutil.rmtree(witness.data_dir)
        old.rename(witness.data_dir)
    command = [PROGRAM, "reshard", "--shards", "2", "--cluster", cluster.file]
    assert "folders are old" in subprocess.run(command, env=behind, capture_output=True, text=True).stderr
