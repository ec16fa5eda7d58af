"""What a key means: spare keys, renumbering, and the keys that release 0.3.0 reused."""

import shutil
import signal
import subprocess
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
    changes = cluster.dir / "prefix-changes.txt"
    for switch in cluster.switches:
        switch.stop()
    assert cluster.replicas[2].publish({NEW[0]: (700, 7)})[0] == 504
    cluster.run("prefixes", "retire", NEW[0])
    before = changes.read_text()
    assert "prefixes renumber" in cluster.run("prefixes", "add", NEW[1], status=1).stderr
    assert changes.read_text() == before
    cluster.switches[0].start()
    cluster.await_totals({NEW[0]: (700, 7)})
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
        assert "Room for more prefixes: 0" in cluster.run("prefixes", "add", *live).stdout
        for node in cluster.replicas + cluster.aggregators:
            shown = f"{node.get('/v1/peaks')} {node.get('/metrics')} {node.alerts()}"
            assert not any(prefix in shown for prefix in live)
        replica.save({live[0]: (7, 1)})
        cluster.stop()
        renumber(cluster.dir)
        cluster = resume(cluster.dir)
        cluster.await_totals({V6: ((turn + 1) * 2**62, 0), live[0]: (7, 1), live[1]: (0, 0)})
    assert cluster.replicas[0].read([A])[0] == 404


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
    cluster.replicas[0].save({NEW[0]: (1, 1), NEW[1]: (2, 1)})
    cluster.await_totals({NEW[0]: (1, 1), NEW[1]: (2, 1)})


def test_renumbering_refuses_a_change_file_or_rules_that_do_not_fit(up, resume):
    cluster = up(replicas=1)
    changes = cluster.dir / "prefix-changes.txt"
    cluster.replicas[0].save({A: (3, 1)})
    cluster.run("prefixes", "retire", A)
    earlier = changes.read_text()
    cluster.run("prefixes", "add", NEW[0])
    cluster.replicas[0].save({NEW[0]: (5, 1)})
    cluster.stop()
    right, before = changes.read_text(), cluster.file.read_text()
    changes.write_text(earlier)
    assert "file of prefix changes here lacks" in renumber(cluster.dir, status=1).stderr
    cluster.run("prefixes", "add", NEW[1], status=1)
    assert "for a different prefix" in renumber(cluster.dir, status=1).stderr
    assert f"{NEW[1]} starts from zero" in renumber(cluster.dir, "--trust-change-file").stderr
    trusted = resume(cluster.dir)
    trusted.await_totals({NEW[1]: (0, 0)})
    trusted.stop()
    cluster.file.write_text(before)
    changes.write_text(right)
    (cluster.dir / "rules.toml").write_text(f'version = 1\n[[group]]\nname = "g"\nprefixes = ["{A}"]\npps = 1\n')
    assert "holds no tracked prefix" in renumber(cluster.dir, status=1).stderr
    assert cluster.file.read_text() == before
    renumber(cluster.dir, A)
    resume(cluster.dir).await_totals({A: (3, 1), NEW[0]: (5, 1)})


@pytest.mark.parametrize("spare_keys", [1, 4096])
def test_renumbering_refuses_a_change_file_that_lacks_the_return_of_a_prefix(up, resume, spare_keys):
    cluster = up("--spare-keys", spare_keys, replicas=2)
    changes = cluster.dir / "prefix-changes.txt"
    cluster.replicas[0].save({B: (1, 1)})
    cluster.run("prefixes", "retire", A, B)
    earlier = changes.read_text()
    cluster.run("prefixes", "add", A)
    cluster.replicas[0].save({A: (3, 1)})
    cluster.stop()
    right = changes.read_text()
    changes.write_text(earlier)
    assert "was added again" in renumber(cluster.dir, status=1).stderr
    changes.write_text(right)
    assert ("1 stay retired" in renumber(cluster.dir).stdout) == (spare_keys == 1)
    cluster = resume(cluster.dir)
    cluster.run("prefixes", "add", B)
    cluster.await_totals({A: (3, 1), B: (1, 1) if spare_keys == 1 else (0, 0)})


def test_renumbering_with_no_spare_keys_keeps_the_total_of_a_prefix_whose_return_the_file_lacks(up, resume):
    cluster = up("--spare-keys", 0, replicas=1)
    changes = cluster.dir / "prefix-changes.txt"
    cluster.run("prefixes", "retire", A)
    earlier = changes.read_text()
    cluster.run("prefixes", "add", A)
    cluster.replicas[0].save({A: (3, 1)})
    cluster.stop()
    changes.write_text(earlier)
    assert "1 stay retired" in renumber(cluster.dir).stdout
    cluster = resume(cluster.dir)
    assert cluster.replicas[0].publish({A: (1, 1)})[0] == 404
    cluster.run("prefixes", "add", A)
    cluster.await_totals({A: (3, 1)})
    cluster.run("prefixes", "retire", A)
    cluster.stop()
    assert "stay retired" not in renumber(cluster.dir, "--trust-change-file").stdout


def test_a_retired_prefix_returns_without_a_spare_key(up):
    cluster = up("--spare-keys", 0, replicas=1)
    cluster.replicas[0].save({A: (3, 1)})
    for verb in ("retire", "add"):
        cluster.run("prefixes", verb, A)
    cluster.replicas[0].save({A: (3, 1)})
    cluster.await_totals({A: (6, 2)})


def test_an_old_copy_of_the_change_file_takes_no_change(up, tmp_path):
    cluster = up(replicas=1)
    old = shutil.copytree(cluster.dir, tmp_path / "old", ignore=shutil.ignore_patterns("witness-*", "replica-*"))
    cluster.run("prefixes", "add", NEW[0])
    refusal = run("prefixes", "add", NEW[1], "--cluster", old / "cluster.toml", status=1).stderr
    assert "replica 0 has loaded prefix changes that" in refusal and not (old / "prefix-changes.txt").exists()


def test_a_new_numbering_has_a_change_file_for_a_backup_to_hold(up, tmp_path):
    cluster = up(replicas=1)
    cluster.stop()
    renumber(cluster.dir)
    run("init", "--dir", tmp_path / "site", "--prefixes", cluster.dir / "prefixes.packed", "--hosts", "127.0.0.1")
    assert (cluster.dir / "prefix-changes-1.txt").exists() and (tmp_path / "site/prefix-changes.txt").exists()


def test_as_many_changes_are_not_the_same_changes(up, tmp_path):
    cluster = up()
    odd = cluster.replicas[2]
    odd.stop()
    own = shutil.copytree(cluster.dir, tmp_path / "own")
    run("prefixes", "retire", B, "--cluster", own / "cluster.toml", status=1)
    cluster.run("prefixes", "retire", A, status=1)
    odd.argv[odd.argv.index(str(cluster.file))] = str(own / "cluster.toml")
    odd.start()
    eventually(odd.ready)
    assert "replica 2: its files differ" in cluster.run("reload", status=1).stderr
    assert "replica 2: Other nodes have loaded other prefix changes" in cluster.run("status").stdout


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
        assert replica.read([NEW[0]])[0] == 503 and "some added prefixes" in problems(replica)
    eventually(replica.ready)
    cluster.await_totals({NEW[0]: (1, 1), NEW[1]: (4, 2)})


def test_more_added_prefixes_than_one_read_from_an_aggregator_holds(up, tmp_path):
    many = [f"10.{index >> 8}.{index & 255}.0/24" for index in range(17_000)]
    (tmp_path / "many").write_text("\n".join(many))
    cluster = up("--spare-keys", len(many), "--aggregators", 1, replicas=1)
    # A slow machine may need more than one reload to confirm so many.
    subprocess.run([PROGRAM, "prefixes", "add", "--file", tmp_path / "many", "--cluster", cluster.file])
    eventually(cluster.run, "reload")
    cluster.replicas[0].save({many[-1]: (1, 1)})
    cluster.await_totals({many[-1]: (1, 1)})


@pytest.mark.parametrize("name", REUSED)
def test_keys_that_0_3_0_reused_keep_their_totals_and_are_not_reused_again(tmp_path, resume, name):
    cluster = resume(old_cluster(name, tmp_path))
    cluster.await_totals(REUSED_TOTALS)
    cluster.replicas[0].save({NEW[4]: (1, 1)})
    assert "prefixes renumber" in cluster.run("prefixes", "add", NEW[5], status=1).stderr
    totals = {**REUSED_TOTALS, NEW[4]: (9, 2)}
    for command in (("reshard", "--shards", 3), ("prefixes", "renumber")):
        cluster.stop()
        cluster.run(*command)
        cluster = resume(cluster.dir)
        cluster.await_totals(totals)
    cluster.run("prefixes", "add", A, NEW[5])
    cluster.await_totals({**totals, A: (0, 0), NEW[5]: (0, 0)})


@pytest.mark.parametrize("name", REUSED)
def test_renumbering_refuses_to_forget_a_total_where_reused_keys_leave_no_record_of_returns(tmp_path, resume, name):
    cluster = resume(old_cluster(name, tmp_path))
    changes = cluster.dir / "prefix-changes.txt"
    cluster.await_totals(REUSED_TOTALS)
    cluster.run("prefixes", "retire", NEW[1])
    earlier = changes.read_text()
    cluster.run("prefixes", "add", NEW[1])
    cluster.stop()
    right, before = changes.read_text(), cluster.file.read_text()
    changes.write_text(earlier)
    refusal = renumber(cluster.dir, status=1).stderr
    assert f"such as {NEW[1]} would be forgotten" in refusal and "has no record" in refusal
    assert cluster.file.read_text() == before
    changes.write_text(right)
    renumber(cluster.dir)
    resume(cluster.dir).await_totals(REUSED_TOTALS)


@pytest.mark.parametrize("name", REUSED)
@pytest.mark.parametrize("lines", [0, 4, 10])
def test_a_replica_whose_change_file_lacks_a_reuse_is_refused(tmp_path, resume, name, lines):
    cluster = resume(old_cluster(name, tmp_path))
    stale, changes = cluster.replicas[1], cluster.dir / "prefix-changes.txt"
    right = changes.read_text()
    changes.write_text("".join(right.splitlines(keepends=True)[: 2 + lines]))
    stale.stop()
    stale.start()
    eventually(lambda: "copy the file" in problems(stale))
    assert not stale.ready() and stale.publish({V6: (1, 1)})[0] == 503
    changes.write_text(right)
    cluster.run("reload")
    cluster.await_totals(REUSED_TOTALS)


@pytest.mark.parametrize("how", ["damage", "wipe"])
def test_a_key_that_0_3_0_reused_counts_from_zero_after_a_loss(tmp_path, resume, how):
    folder = old_cluster(REUSED[0], tmp_path)
    if how == "damage":
        accept_damage(resume(folder))
    else:
        for data in [*folder.glob("witness-*"), *folder.glob("replica-*")]:
            shutil.rmtree(data)
    # Both below and above what the keys had counted before.
    for saves, counts in enumerate([(1, 1), (10_000, 100), (1, 1)]):
        cluster = resume(folder)
        cluster.replicas[0].save({NEW[3]: counts, NEW[4]: counts})
        total = [(1, 1), (10_001, 101), (10_002, 102)][saves]
        cluster.await_totals({NEW[3]: total, NEW[4]: total})
        cluster.stop()
    renumber(folder)
    resume(folder).await_totals({NEW[3]: total, NEW[4]: total})


def test_reused_keys_of_a_later_shard_that_lost_its_totals_wait_for_renumbering(tmp_path, resume):
    folder = old_cluster(REUSED[1], tmp_path)
    for index in (3, 4, 5):
        shutil.rmtree(folder / f"witness-{index}")
    cluster = resume(folder)
    cluster.await_totals({NEW[4]: (8, 1), NEW[1]: (0, 0)})
    assert cluster.replicas[0].publish({NEW[3]: (1, 1)})[0] == 503
    assert "prefixes renumber" in problems(cluster.replicas[0])
    cluster.stop()
    renumber(folder)
    cluster = resume(folder)
    cluster.replicas[0].save({NEW[3]: (1, 1)})
    cluster.await_totals({NEW[4]: (8, 1), NEW[3]: (1, 1)})
