"""What a key means: added prefixes, renumbering, and the change files of earlier releases."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness import PROGRAM, ROOT, V6, A, B, eventually, run
from test_folders import stop_and_damage_checkpoints
from test_rules import flagged, rules

NEW = [f"203.0.113.{16 * index}/28" for index in range(8)]

# Release 0.3.0 wrote these folders with `up --spare-keys 2`, the second with two shards, and was killed. NEW[3] has the
# key of NEW[0], and NEW[4] has that of NEW[2], which had that of A. The key of B was taken back, and is unused.
REUSED = ["cluster-0.3.0-reused", "cluster-0.3.0-reused-shards"]
REUSED_TOTALS = {V6: (3000, 30), NEW[1]: (500, 5), NEW[3]: (71, 8), NEW[4]: (8, 1)}

# Release 0.6.1 wrote this with two shards. A was retired and added again, and B and NEW[2] are retired. Its file
# diverged-changes.txt has the first two changes, and then gives NEW[3] and NEW[1] the keys of NEW[1] and NEW[2].
LAST = "cluster-0.6.1"
LAST_TOTALS = {A: (1001, 11), B: (2000, 20), V6: (3000, 30), NEW[0]: (400, 4), NEW[1]: (500, 5), NEW[2]: (600, 6)}


def old_cluster(name, tmp_path):
    return shutil.copytree(ROOT / "tests/fixtures" / name, tmp_path / "cluster")


def renumber(folder, *options, status=0):
    return run("prefixes", "renumber", *options, "--cluster", folder / "cluster.toml", status=status)


def problems(node):
    return " ".join(node.get("/v1/status")["problems"])


def accept_damage(cluster):
    stop_and_damage_checkpoints(cluster)
    for replica in cluster.replicas:
        shutil.rmtree(replica.data_dir)
    command = [PROGRAM, "up", "--dir", cluster.dir]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as again:
        try:
            assert any("accept-loss" in line for line in again.stderr)
            cluster.run("accept-loss")
            assert again.stdout.readline() == "ready\n"
        finally:
            again.terminate()


@contextmanager
def paused(nodes):
    try:
        for node in nodes:
            node.pause()
        yield
    finally:
        for node in nodes:
            node.send(signal.SIGCONT)


def test_counts_that_were_held_back_never_go_to_another_prefix(up, resume):
    cluster = up("--spare-keys", 1)
    cluster.run("prefixes", "add", NEW[0])
    for switch in cluster.switches:
        switch.stop()
    assert cluster.replicas[2].publish({NEW[0]: (700, 7)})[0] == 504
    cluster.run("prefixes", "retire", NEW[0])
    cluster.run("prefixes", "add", NEW[1])
    cluster.switches[0].start()
    cluster.await_totals({NEW[0]: (700, 7), NEW[1]: (0, 0)})
    assert "another process is using" in renumber(cluster.dir, status=1).stderr
    cluster.stop()
    renumber(cluster.dir, NEW[1])
    cluster = resume(cluster.dir)
    cluster.await_totals({NEW[1]: (0, 0)})
    assert cluster.replicas[2].read([NEW[0]])[0] == 404


@pytest.mark.parametrize("shape", [(), ("--aggregators", 1, "--shards", 2)])
def test_churn_never_uses_a_cluster_up_and_a_new_prefix_has_no_past(up, resume, shape):
    cluster = up("--spare-keys", 2, *shape, replicas=2, rules=rules())
    live = [A, B]
    for turn in range(3):
        replica = cluster.replicas[0]
        replica.save({V6: (2**62, 0), **{prefix: (10**7, 10**5) for prefix in live}})
        eventually(lambda: set(live) <= flagged(replica))
        cluster.run("prefixes", "retire", *live)
        live = NEW[2 * turn : 2 * turn + 2]
        assert "Spare keys: 0" in cluster.run("prefixes", "add", *live).stdout
        for node in cluster.replicas + cluster.aggregators:
            shown = f"{node.get('/v1/peaks')} {node.get('/metrics')} {node.alerts()}"
            assert not any(prefix in shown for prefix in live)
        replica.save({live[0]: (7, 1)})
        cluster.stop()
        renumber(cluster.dir)
        cluster = resume(cluster.dir)
        cluster.await_totals({V6: ((turn + 1) * 2**62, 0), live[0]: (7, 1), live[1]: (0, 0)})
    assert cluster.replicas[0].read([A])[0] == 404


@pytest.mark.parametrize("shape", [(), ("--aggregators", 1, "--shards", 2)])
def test_the_keys_grow_with_the_prefixes_while_nodes_are_away(up, resume, shape):
    cluster = up("--spare-keys", 0, *shape, replicas=2, rules=rules())
    replica, away = cluster.replicas[0], [cluster.replicas[1], cluster.witnesses[-1]]
    many = [f"10.{nth // 256}.{nth % 256}.0/24" for nth in range(300)]
    replica.save({A: (1, 1)})
    for node in away:
        node.stop()
    (cluster.dir / "table.txt").write_text("\n".join([A, *many]))
    cluster.run("apply", "--prefixes", cluster.dir / "table.txt")
    expected = {A: (1, 1), many[-1]: (10**7, 10**5)}
    replica.save({many[-1]: expected[many[-1]]})
    eventually(lambda: many[-1] in flagged(replica))
    for node in away:
        node.start()
    cluster.await_totals(expected)
    cluster.stop()
    cluster.run("reshard", "--shards", 3)
    resume(cluster.dir).await_totals(expected)


def test_counting_resumes_after_a_loss_in_a_renumbered_cluster(up, resume):
    cluster = up("--spare-keys", 0, replicas=1)
    cluster.replicas[0].save({A: (1000, 10)})
    cluster.run("prefixes", "retire", A)
    cluster.stop()
    renumber(cluster.dir, "--spare-keys", 1, NEW[0])
    cluster = resume(cluster.dir)
    cluster.run("prefixes", "add", NEW[1])
    accept_damage(cluster)
    cluster = resume(cluster.dir)
    cluster.run("prefixes", "add", NEW[1])
    cluster.replicas[0].save({NEW[0]: (1, 1), NEW[1]: (2, 1)})
    cluster.await_totals({NEW[0]: (1, 1), NEW[1]: (2, 1)})


def test_renumbering_refuses_rules_that_would_not_fit(up, resume):
    cluster = up(replicas=1)
    cluster.replicas[0].save({A: (3, 1)})
    cluster.run("prefixes", "retire", A)
    cluster.run("prefixes", "add", NEW[0])
    cluster.replicas[0].save({NEW[0]: (5, 1)})
    before = cluster.file.read_text()
    (cluster.dir / "rules.toml").write_text(f'version = 1\n[[group]]\nname = "g"\nprefixes = ["{A}"]\npps = 1\n')
    eventually(lambda: "holds no tracked prefix" in renumber(cluster.dir, status=1).stderr)
    cluster.stop()
    assert "holds no tracked prefix" in renumber(cluster.dir, status=1).stderr
    assert cluster.file.read_text() == before
    renumber(cluster.dir, A)
    resume(cluster.dir).await_totals({A: (3, 1), NEW[0]: (5, 1)})


def test_a_retired_prefix_returns_without_a_spare_key(up):
    cluster = up("--spare-keys", 0, replicas=1)
    cluster.replicas[0].save({A: (3, 1)})
    for verb in ("retire", "add"):
        cluster.run("prefixes", verb, A)
    cluster.replicas[0].save({A: (3, 1)})
    cluster.await_totals({A: (6, 2)})


def change_at(replica, changes):
    """As the command does it, but at this replica."""
    status, answer = replica.call("/v1/peer/prefixes", changes)
    # It needs one more try for each write of a rival. Each of the five makes three at most.
    for _ in range(1 + 5 * 3):
        if "base" not in answer:
            break
        status, answer = replica.call(f"/v1/peer/prefixes?base={answer['base']}", changes)
    return status, answer


def test_changes_through_different_replicas_at_once_get_a_key_each(up):
    cluster = up("--shards", 2, "--spare-keys", 8)
    with ThreadPoolExecutor(6) as pool:
        changes = [f"add {NEW[6]}\nadd {prefix}\n" for prefix in NEW[:6]]
        answers = list(pool.map(change_at, cluster.replicas * 2, changes))
    assert [status for status, _ in answers] == [200] * 6 and min(body["room"] for _, body in answers) == 1
    totals = {prefix: (index + 1, 1) for index, prefix in enumerate(NEW[:7])}
    eventually(cluster.replicas[0].save, totals)
    cluster.await_totals(totals)
    for body, cause in ((f"add {NEW[7]}\nadd 1.2.3.4/8", "line 2"), ("{}", "add PREFIX")):
        status, answer = cluster.replicas[0].call("/v1/peer/prefixes", body)
        assert status == 400 and cause in answer["error"]
    assert cluster.replicas[0].read([NEW[7]])[0] == 404


def test_a_change_that_exits_with_1_was_not_made_and_a_dead_node_fails_none(up):
    cluster = up(replicas=2)
    cluster.replicas[0].stop()
    assert "1 of 2 replicas" in cluster.run("prefixes", "add", NEW[0]).stdout
    with paused(cluster.witnesses[:2]):
        assert "nothing was changed" in cluster.run("prefixes", "add", NEW[1], status=1).stderr
    cluster.replicas[0].start()
    cluster.await_totals({NEW[0]: (0, 0)})
    assert cluster.replicas[0].read([NEW[1]])[0] == 404


def test_a_node_starts_with_a_rule_for_a_prefix_that_is_not_tracked_and_says_so(up, tmp_path):
    cluster = up(replicas=1, rules=rules())
    (tmp_path / "rules.toml").write_text(rules(f'[[group]]\nname = "g"\nprefixes = {NEW[:2]}\npps = 1\n'))
    cluster.run("check", status=1)
    cluster.replicas[0].restart()
    for prefix in NEW[:2]:
        assert f"{prefix} holds no tracked prefix" in problems(cluster.replicas[0])
        cluster.run("prefixes", "add", prefix)
    assert "holds no tracked prefix" not in problems(cluster.replicas[0])
    cluster.run("check")


@pytest.mark.parametrize("aggregators", [0, 1])
def test_added_prefixes_need_no_shard_but_their_own(up, aggregators):
    # Shard 0 has the three listed prefixes and the first added one.
    cluster = up("--shards", 2, "--spare-keys", 5, "--aggregators", aggregators, replicas=2)
    cluster.run("prefixes", "add", *NEW[:2])
    replica = cluster.replicas[0]
    replica.save({NEW[0]: (1, 1), NEW[1]: (2, 1)})
    with paused(cluster.witnesses[:3]):
        replica.stop()
        shutil.rmtree(replica.data_dir)
        replica.start()
        eventually(replica.save, {NEW[1]: (2, 1)})
        cluster.await_totals({NEW[1]: (4, 2)})
        assert replica.read([NEW[0]])[0] == 503
    eventually(replica.ready)
    cluster.await_totals({NEW[0]: (1, 1), NEW[1]: (4, 2)})


def test_a_change_may_be_longer_than_other_requests(up, tmp_path):
    many = [f"2001:db8:{index >> 8:x}:{index & 255:x}::/64" for index in range(50_000)]
    (tmp_path / "many").write_text("\n".join(many))
    cluster = up("--spare-keys", len(many), "--aggregators", 1, "--shards", 2, replicas=1)
    assert "Changes recorded: 50,000" in cluster.run("prefixes", "add", "--file", tmp_path / "many").stdout
    cluster.replicas[0].save({many[-1]: (1, 1)})
    cluster.await_totals({many[-1]: (1, 1)})
    for aggregator in cluster.aggregators:
        eventually(lambda: aggregator.get("/v1/status")["prefix_changes"] == len(many))
    too_many = (f"2001:db8:ffff:ffff:ffff:ffff:f{index >> 12:03x}:f{index & 4095:03x}/128" for index in range(750_000))
    (tmp_path / "many").write_text("\n".join(too_many))
    assert "divide the list" in cluster.run("prefixes", "add", "--file", tmp_path / "many", status=1).stderr


def assert_upgraded(cluster):
    cluster.await_totals(LAST_TOTALS)
    for replica in cluster.replicas:
        eventually(lambda: [it for it in LAST_TOTALS if replica.publish({it: (0, 0)})[0] != 200] == [B, NEW[2]])
        assert replica.read([NEW[3]])[0] == 404 and "prefix" not in problems(replica)


def test_an_upgraded_cluster_needs_its_change_file_only_once(tmp_path, resume):
    cluster = resume(old_cluster(LAST, tmp_path))
    assert_upgraded(cluster)
    cluster.run("prefixes", "add", B)
    cluster.replicas[0].restart()
    cluster.replicas[0].save({B: (0, 0)})
    cluster.run("prefixes", "retire", B)
    cluster.stop()
    (cluster.dir / "prefix-changes.txt").unlink()
    assert_upgraded(resume(cluster.dir))


@pytest.mark.parametrize("lines", [0, 2, 5])
def test_an_upgrade_is_whole_though_the_first_host_has_an_old_or_diverged_change_file(tmp_path, resume, lines):
    folder = old_cluster(LAST, tmp_path)
    changes = folder / "prefix-changes.txt"
    right = changes.read_text()
    changes.write_text("".join((folder / "diverged-changes.txt").read_text().splitlines(keepends=True)[: 2 + lines]))
    assert "--trust-change-file" in renumber(folder, status=1).stderr
    cluster = resume(folder)
    assert cluster.replicas[0].read([NEW[1]])[0] == 404 and "the latest file" in problems(cluster.replicas[0])
    cluster.run("prefixes", "add", NEW[4])
    changes.write_text(right)
    cluster.replicas[1].restart()
    assert_upgraded(cluster)
    cluster.await_totals({NEW[4]: (0, 0)})


@pytest.mark.parametrize("name", REUSED)
def test_keys_that_0_3_0_reused_keep_their_totals_and_are_not_reused_again(tmp_path, resume, name):
    cluster = resume(old_cluster(name, tmp_path))
    cluster.await_totals(REUSED_TOTALS)
    cluster.replicas[0].save({NEW[4]: (1, 1)})
    # No spare key is left, so this one gets a new key, and nobody's old counts.
    cluster.run("prefixes", "add", NEW[5])
    cluster.replicas[0].save({NEW[5]: (7, 1)})
    totals = {**REUSED_TOTALS, NEW[4]: (9, 2), NEW[5]: (7, 1)}
    cluster.await_totals(totals)
    for command in (("reshard", "--shards", 3), ("prefixes", "renumber")):
        cluster.stop()
        cluster.run(*command)
        cluster = resume(cluster.dir)
        cluster.await_totals(totals)
    cluster.run("prefixes", "add", A)
    cluster.await_totals({**totals, A: (0, 0)})


@pytest.mark.parametrize("name", REUSED)
def test_renumbering_refuses_a_change_file_that_lacks_a_reuse(tmp_path, resume, name):
    folder = old_cluster(name, tmp_path)
    changes = folder / "prefix-changes.txt"
    right = changes.read_text()
    for lines in (0, 4, 10, 12):
        changes.write_text("".join(right.splitlines(keepends=True)[: 2 + lines]))
        assert "lacks that" in renumber(folder, "--trust-change-file", status=1).stderr
    changes.write_text(right)
    renumber(folder)
    resume(folder).await_totals(REUSED_TOTALS)
