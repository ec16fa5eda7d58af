"""`up`, and the life of a node's process."""

import resource
import shutil
import signal
import stat
import tomllib
from urllib.parse import urlsplit

import pytest
from harness import A, B, V6, Cluster, eventually, exporter_table, run, steady, write_capture


def test_up_describes_its_nodes_and_keeps_its_secrets_private(up):
    cluster = up("--switches", 3, "--leaves", 2, replicas=2)
    assert [len(group) for group in (cluster.switches, cluster.leaves, cluster.witnesses, cluster.replicas)] == [
        3,
        2,
        3,
        2,
    ]
    assert all(node.ready() and node.data_dir.is_dir() for node in cluster.nodes)
    assert len({node.pid for node in cluster.nodes}) == 10
    assert [stat.S_IMODE((cluster.dir / name).stat().st_mode) for name in ("api-token", "cluster.key")] == [0o600] * 2
    cluster.replicas[0].save({A: (9, 1)})
    cluster.await_totals({A: (9, 1), B: (0, 0)})


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
def test_the_nodes_end_with_up_and_a_second_run_resumes(up, number):
    first = up("--threshold-pps", 123)
    first.replicas[1].save({V6: (70, 2)})
    assert first.stop(number) == (-number if number == signal.SIGKILL else 0)
    for node in first.nodes:
        eventually(node.refuses)
    second = up()
    assert second.token == first.token
    assert [replica.totals([V6]) for replica in second.replicas] == [{V6: (70, 2)}] * 3
    assert "123 pps" in second.run("check").stdout


def test_a_resumed_cluster_needs_no_options_and_can_grow(up):
    first = up("--topics", 2)
    first.replicas[0].save({A: (1, 1)})
    first.stop()
    for options, count in (((), 3), (("--replicas", 5), 5)):
        again = Cluster(first.dir, *options)
        try:
            assert [replica.totals([A]) for replica in again.replicas] == [{A: (1, 1)}] * count
        finally:
            again.stop()


def test_a_second_run_keeps_the_sections_that_the_user_wrote_but_not_the_capture(up, tmp_path):
    first = up("--pcap", write_capture(tmp_path / "in.pcap", steady("192.0.2.1", 10, 0, 1)))
    first.stop()
    address = f"127.0.0.2:{urlsplit(first.replicas[0].url).port}"
    own = f'[[input]]\nreplicas = [0]\nsflow = "{address}"\n[application]\nowner = "noc"\n' + exporter_table()
    first.file.write_text(first.file.read_text() + own)
    assert tomllib.loads(own).items() <= tomllib.loads(up().file.read_text()).items()


def test_up_refuses_what_would_harm_saved_totals(up, tmp_path):
    cluster = up()
    assert "another process is using" in run("up", "--dir", cluster.dir, status=1).stderr
    cluster.stop()
    before = cluster.file.read_text()
    (tmp_path / "other").write_text(f"{A}\n{B}\n2001:db9::/32\n")
    assert (
        "other is not the prefix list"
        in run("up", "--dir", cluster.dir, "--prefixes", tmp_path / "other", status=1).stderr
    )
    assert "--topics" in run("up", "--dir", cluster.dir, "--topics", 3, status=1).stderr
    assert cluster.file.read_text() == before


@pytest.mark.parametrize(
    "options, status, cause",
    [
        (["--replicas", 0], 2, "--replicas"),
        (["--loss", "nan"], 2, "--loss"),
        (["--loss", 5], 2, "--loss"),
        (["--threshold-pps", -1], 2, "--threshold-pps"),
        (["--pcap", "absent.pcap"], 1, "absent.pcap"),
        (["--rules", "absent.toml"], 1, "absent.toml"),
    ],
)
def test_up_names_a_bad_option_and_leaves_no_cluster(tmp_path, options, status, cause):
    (tmp_path / "prefixes").write_text(A)
    replicas = [] if "--replicas" in options else ["--replicas", 1]
    result = run("up", "--dir", tmp_path, "--prefixes", tmp_path / "prefixes", *replicas, *options, status=status)
    assert cause in result.stderr and not (tmp_path / "cluster.toml").exists()


def test_every_node_restarts_from_its_argv_without_its_folder_and_keeps_its_loss(up):
    cluster = up("--loss", 0.05, "--topics", 3, "--registers", 4, "--leaves", 2)
    for round_number, node in enumerate(cluster.nodes[::2], start=1):
        node.stop()
        shutil.rmtree(node.data_dir)
        node.start()
        eventually(node.ready)
        eventually(node.metric, "impaired_datagrams")
        cluster.replicas[1].save({A: (10, 1), V6: (20, 1)})
        cluster.await_totals({A: (10 * round_number, round_number), V6: (20 * round_number, round_number)})


def test_a_replica_refuses_another_prefix_file_by_name(up):
    cluster = up()
    replica = cluster.replicas[0]
    replica.stop()
    (cluster.dir / "prefixes.packed").write_text(f"{A}\n{B}\n2001:db9::/32\n")
    replica.start()
    assert replica.process.wait() == 1
    assert "prefixes.packed is not the prefix list" in replica.log.read_text()


def test_a_second_process_for_a_running_node_fails_and_harms_nothing(up):
    cluster = up()
    for node in (cluster.witnesses[0], cluster.replicas[0]):
        assert "in use" in run(*node.argv[1:], status=1).stderr
    assert "there is no replica 3" in cluster.run("replica", "--id", 3, status=1).stderr
    assert cluster.replicas[0].save({A: (1, 1)})


def test_a_witness_whose_disk_fails_exits_with_a_failure(up):
    cluster = up()
    witness = cluster.witnesses[0]
    witness.restart()
    resource.prlimit(witness.pid, resource.RLIMIT_FSIZE, (1, 1))
    cluster.replicas[0].save({A: (1, 1)})
    eventually(witness.gone)
    assert witness.process.returncode == 1


def test_a_clean_stop_saves_what_was_counted(up, tmp_path):
    capture = write_capture(tmp_path / "in.pcap", steady("192.0.2.1", 1000, 0, 3))
    cluster = up("--pcap", capture, replicas=1)
    (replica,) = cluster.replicas
    for switch in cluster.switches:
        switch.pause()
    cluster.await_capture()
    replica.send(signal.SIGTERM)
    for switch in cluster.switches:
        switch.send(signal.SIGCONT)
    eventually(replica.gone)
    assert replica.log.read_text().endswith("stopped\n")
    shutil.rmtree(replica.data_dir)
    replica.start()
    cluster.await_totals({A: (300_000, 3000)})


def test_replicas_take_updates_beside_aggregators_until_told_otherwise(up):
    cluster = up("--aggregators", 1, "--takes", "updates")
    cluster.replicas[0].save({A: (9, 1)})
    for options, takes in ((("--replicas", 4), "updates"), (("--takes", "sums"), "sums")):
        cluster.stop()
        cluster = Cluster(cluster.dir, *options)
        try:
            replicas = tomllib.loads(cluster.file.read_text())["replica"]
            assert [replica.get("takes", "updates") for replica in replicas] == [takes] * 4
            cluster.await_totals({A: (9, 1)})
        except BaseException:
            cluster.stop()
            raise
    cluster.stop()
    assert (
        "needs aggregators" in run("up", "--dir", cluster.dir, "--aggregators", 0, "--takes", "sums", status=1).stderr
    )
