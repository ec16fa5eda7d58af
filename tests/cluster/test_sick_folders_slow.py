"""A node takes every change at once, whatever its own disk does. It stores its copies when it can."""

import signal

import pytest
from harness import eventually
from sick_disk import FAILING, FOLDER_FAILING, HUNG, SOUND, SickDisk

NEW = ["203.0.113.0/25", "203.0.113.128/25"]


def unkept(node, name):
    return any(f"{name} is not kept up" in problem for problem in node.get("/v1/status")["problems"])


@pytest.mark.parametrize("sickness", [HUNG, FAILING, FOLDER_FAILING])
def test_a_token_is_revoked_beside_a_sick_disk_and_stays_so(up, tmp_path, sickness):
    cluster = up(replicas=2)
    sick = cluster.replicas[0]
    disk = SickDisk(sick, tmp_path)
    token = {"Authorization": "Bearer " + cluster.run("tokens", "add", "leaver", "--role", "read").stdout.strip()}
    cluster.run("apply")
    disk.become(sickness)
    cluster.run("tokens", "add", "other", "--role", "read")
    cluster.run("apply")
    assert sick.call("/v1/status", headers=token)[0] == 200
    old_files = {file: file.read_bytes() for file in cluster.dir.glob("*.toml*")}
    cluster.run("tokens", "remove", "leaver")
    assert "applied is not kept up" in cluster.run("apply").stdout
    assert sick.call("/v1/status", headers=token)[0] == 401 and unkept(sick, "applied")

    disk.become(SOUND)
    copy = (cluster.replicas[1].data_dir / "applied").read_bytes
    eventually(lambda: not unkept(sick, "applied") and (sick.data_dir / "applied").read_bytes() == copy())
    for node in cluster.nodes:
        node.stop()
    for file, contents in old_files.items():
        file.write_bytes(contents)
    sick.start()
    assert eventually(sick.call, "/v1/status", None, token)[0] == 503
    assert sick.get("/v1/status")["revision"] == 3
    for node in cluster.nodes:
        if node is not sick:
            node.start()
    eventually(sick.ready)
    assert sick.call("/v1/status", headers=token)[0] == 401


def test_a_replica_with_a_hung_disk_makes_and_follows_changes_of_prefixes_and_a_restore(up, tmp_path):
    cluster = up(replicas=2)
    for replica in cluster.replicas:
        SickDisk(replica, tmp_path).become(HUNG)
    for prefix in NEW:
        said = cluster.run("prefixes", "add", prefix).stdout
        assert "Changes recorded: 1" in said and "2 of 2 replicas" in said
    cluster.replicas[1].save({NEW[1]: (1500, 1)})
    for replica in cluster.replicas:
        eventually(unkept, replica, "prefixes")
    cluster.run("backup", tmp_path / "backup")
    cluster.replicas[1].save({NEW[1]: (1, 1)})
    cluster.run("restore", tmp_path / "backup")
    cluster.await_totals({NEW[1]: (1500, 1)})


def test_a_prefix_that_was_added_while_the_disk_failed_is_stored_later(up, tmp_path):
    cluster = up(replicas=1)
    sick = cluster.replicas[0]
    disk = SickDisk(sick, tmp_path)
    disk.become(FAILING)
    cluster.run("prefixes", "add", NEW[0])
    assert unkept(sick, "prefixes")
    disk.become(SOUND)
    eventually(lambda: not unkept(sick, "prefixes"))
    for node in cluster.nodes:
        node.stop()
    sick.start()
    assert eventually(sick.get, "/v1/status")["prefix_changes"] == 1


def test_a_replica_with_an_old_copy_borrows_added_prefixes_while_the_witnesses_are_down(up):
    cluster = up(replicas=2)
    away = cluster.replicas[0]
    cluster.run("prefixes", "add", NEW[0])
    away.stop(signal.SIGTERM)
    cluster.run("prefixes", "add", NEW[1])
    for witness in cluster.witnesses:
        witness.stop()

    # A lender gets only 0.3 s, which a busy machine can miss.
    def starts_with_both():
        away.start()
        changes = eventually(away.get, "/v1/status")["prefix_changes"]
        away.stop()
        return changes == 2

    eventually(starts_with_both)
