"""A revoked token stays revoked, whatever old file, folder or backup turns up."""

import hashlib
import json
import re
import shutil
import signal

import pytest
from harness import A, eventually, run
from hosted import await_problem
from test_access import bearer
from test_apply import DIRECT, NOT_IN_FORCE, Desk, await_flag, revision
from test_rules import rules


def add_token(desk, name="leaver"):
    return desk.run("tokens", "add", name, "--role", "operate").stdout.strip()


def revoke(desk, *options, status=0):
    desk.run("tokens", "remove", "leaver")
    return desk.run("apply", *options, status=status)


def answer(node, token):
    return eventually(lambda: node.call("/v1/status", headers=bearer(token))[0])


def takers(nodes, token):
    return [f"{node.role} {node.id}" for node in nodes if answer(node, token) == 200]


def stop(nodes, loses_folders=False):
    for node in nodes:
        node.stop()
        if loses_folders:
            shutil.rmtree(node.data_dir)


def start(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        eventually(node.get, "/v1/status")


def join(cluster, host, status=0):
    host.mkdir(exist_ok=True)
    shutil.copy(cluster.dir / "cluster.key", host)
    witnesses = ",".join(node.url.removeprefix("http://") for node in cluster.witnesses[:2])
    return run("join", "--key", host / "cluster.key", "--witnesses", witnesses, status=status)


@pytest.fixture
def site(up):
    """A cluster whose first revision, and whose own files, list the token `leaver`."""
    cluster = up(replicas=1)
    desk = Desk(cluster)
    token = add_token(desk)
    desk.run("apply")
    desk.push(cluster)
    return cluster, desk, token


def test_an_older_file_that_is_copied_to_a_host_does_not_count(site):
    cluster, desk, token = site
    older, replica = Desk(cluster, "older"), cluster.replicas[0]
    desk.rules.write_text(rules())
    revoke(desk)
    applied = replica.get("/v1/status")["rules"]
    desk.push(cluster)
    older.push(cluster)
    replica.restart()
    assert answer(replica, token) == 401 and replica.get("/v1/status")["rules"] == applied
    assert "were revoked" in older.run("reload", status=1).stderr
    assert not takers(cluster.nodes, token)


@pytest.mark.parametrize("folder", ["kept", "empty", "none"])
def test_a_node_that_starts_takes_no_token_until_two_witnesses_answer(up, folder):
    cluster = up(replicas=2)
    token = add_token(cluster)
    cluster.run("apply")
    desk = Desk(cluster)
    away = [cluster.switches[0], cluster.witnesses[0], cluster.replicas[0]]
    shutil.copy(cluster.dir / "cluster.toml.applied", desk.dir)
    stop(away[::2], loses_folders=folder != "kept")
    assert "not reached switch 0, replica 0" in revoke(desk, status=NOT_IN_FORCE).stderr
    stop([node for node in cluster.nodes if not node.gone()])
    if folder == "none":
        cluster.file.write_text(cluster.file.read_text().replace('data_dir = "switch-0"', ""))
    start(away[::2])
    assert {answer(node, one) for node in away[::2] for one in (token, cluster.token)} == {503}
    # Not even a witness that has the latest revision can say that it is.
    start(away[1:2])
    eventually(lambda: {revision(node) for node in away} == {2})
    for node in away:
        assert answer(node, cluster.token) == 503 and not node.ready()
        assert node.call("/healthz")[0] == node.call("/metrics")[0] == 200
    assert "switch 0: Not caught up yet" in desk.run("status", status=1).stdout
    start([*cluster.witnesses[1:], cluster.replicas[1]])
    for node in away:
        eventually(node.ready)
        assert (answer(node, cluster.token), answer(node, token)) == (200, 401)


def test_a_revocation_fails_until_every_node_has_it(site):
    cluster, desk, token = site
    away = cluster.switches[1]
    away.pause()
    assert "not reached switch 1," in revoke(desk, status=NOT_IN_FORCE).stderr
    assert "not reached switch 1," in desk.run("apply", status=NOT_IN_FORCE).stderr
    away.send(signal.SIGCONT)
    desk.run("apply")
    assert not takers(cluster.nodes, token)
    away.stop()
    desk.run("apply")


def test_a_folder_that_has_noted_nothing_takes_no_revocation_for_confirmed(up):
    cluster = up(replicas=1)
    without, away = cluster.file.read_text(), cluster.switches[1]
    add_token(cluster)
    cluster.run("apply")
    desk = Desk(cluster)
    desk.file.write_text(without)
    away.stop()
    desk.run("apply", "--overwrite", 1, status=NOT_IN_FORCE)
    # As if the command had lost contact once the witnesses had the revision.
    (desk.dir / "cluster.toml.applied").unlink()
    assert "not reached switch 1," in desk.run("apply", status=NOT_IN_FORCE).stderr


def test_an_accepted_loss_keeps_the_revision_that_only_the_operators_folder_has(site):
    cluster, desk, token = site
    desk.rules.write_text(rules())
    revoke(desk)
    applied = cluster.replicas[0].get("/v1/status")["rules"]
    stop(cluster.nodes, loses_folders=True)
    start(cluster.nodes)
    eventually(desk.run, "accept-loss")
    eventually(lambda: all(node.ready() for node in cluster.nodes))
    assert not takers(cluster.nodes, token) and cluster.replicas[0].get("/v1/status")["rules"] == applied


@pytest.mark.parametrize("is_gone", [False, True])
def test_a_revocation_names_a_retired_replica_that_may_still_run(up, is_gone):
    cluster = up(replicas=2)
    token, retired = add_token(cluster), cluster.replicas[1]
    cluster.run("apply")
    desk = Desk(cluster)
    retired.pause()
    desk.run("ingress", "retire", 1, "--no-reload")
    desk.run("apply", "--overwrite", 1)
    assert "not reached replica 1" in revoke(desk, status=NOT_IN_FORCE).stderr
    assert "delete the `http` line" in desk.run("apply", status=NOT_IN_FORCE).stderr
    if is_gone:
        desk.file.write_text(desk.file.read_text().replace(f'http = "{retired.url.removeprefix("http://")}"', ""))
    else:
        retired.stop()
    desk.run("apply")
    desk.run("reload")
    desk.await_health()
    assert not takers([node for node in cluster.nodes if node is not retired], token)
    if is_gone:
        retired.stop()


def test_an_operator_revokes_and_changes_rules_without_witnesses(site):
    cluster, desk, token = site
    other, replica, others = desk.copy("other"), cluster.replicas[0], [*cluster.switches, *cluster.replicas]
    stop([*cluster.witnesses, replica])
    start([replica])
    desk.rules.write_text(rules(pps=7777))
    added = add_token(desk, "newcomer")
    assert DIRECT in revoke(desk, status=1).stderr and answer(replica, added) == 503
    said = desk.run("apply", DIRECT, status=NOT_IN_FORCE).stderr
    assert "not reached witness 0, witness 1, witness 2, the witnesses' register" in said
    assert not takers(others, token) and len(takers(others, added)) == len(others)
    assert replica.get("/v1/status")["rules"] == hashlib.sha256(desk.rules.read_bytes()).hexdigest()
    # The command has vouched for one start only.
    stop([replica])
    start([replica])
    assert answer(replica, added) == 503

    start(cluster.witnesses)
    eventually(lambda: len(takers(cluster.nodes, added)) == len(cluster.nodes))
    await_flag(replica, A)
    assert "were revoked" in other.run("apply", "--overwrite", 2, status=1).stderr
    desk.run("apply")
    assert not takers(cluster.nodes, token)


def test_of_two_revisions_made_apart_one_wins_and_both_revoke(site):
    cluster, desk, token = site
    second = add_token(desk, "second")
    desk.run("apply")
    desks = [desk, desk.copy("other")]
    stop(cluster.nodes)
    for one, switch, name in zip(desks, cluster.switches, ("leaver", "second")):
        start([switch])
        one.run("tokens", "remove", name)
        one.rules.write_text(rules(pps=1000 + switch.id))
        assert "revision 3, which 1 of" in one.run("apply", DIRECT, status=NOT_IN_FORCE).stdout
        stop([switch])
    start(cluster.nodes)
    await_problem(cluster.nodes, "was made apart from revision 3")
    eventually(lambda: all(node.ready() for node in cluster.nodes))
    assert not takers(cluster.nodes, token) and not takers(cluster.nodes, second)
    in_force = cluster.replicas[0].get("/v1/status")["rules"]
    loser, winner = sorted(desks, key=lambda one: hashlib.sha256(one.rules.read_bytes()).hexdigest() == in_force)
    for one in desks:
        one.run("tokens", "remove", "second" if one is desk else "leaver")
    assert "--overwrite 3" in loser.run("apply", status=1).stderr
    assert "has lost" in winner.run("apply").stdout
    winner.await_health()


def test_a_token_deleted_by_hand_is_revoked_by_a_reload_of_the_hosts_files(up):
    cluster = up(replicas=1)
    without, switch = cluster.file.read_text(), cluster.switches[0]
    token = add_token(cluster)
    older = cluster.file.read_text()
    cluster.run("reload")
    switch.stop()
    cluster.file.write_text(without)
    assert "not reached switch 0," in cluster.run("reload", status=1).stderr
    stop([node for node in cluster.nodes if node is not switch])
    cluster.file.write_text(older)
    (cluster.dir / "cluster.toml.applied").unlink()
    start([switch])
    assert answer(switch, token) == 503
    start([node for node in cluster.nodes if node is not switch])
    eventually(lambda: all(node.ready() for node in cluster.nodes))
    assert not takers(cluster.nodes, token)


def test_the_first_apply_does_not_undo_a_reload(up):
    cluster = up(replicas=1)
    token = add_token(cluster)
    cluster.run("reload")
    older = Desk(cluster)
    cluster.run("tokens", "remove", "leaver")
    cluster.run("reload")
    assert "were revoked" in older.run("apply", status=1).stderr
    assert not takers(cluster.nodes, token)


def test_reload_and_status_name_the_nodes_whose_files_keep_a_token(up):
    cluster = up(replicas=1)
    token = add_token(cluster)
    cluster.run("reload")
    desk, witness = Desk(cluster), cluster.witnesses[2]
    desk.run("tokens", "remove", "leaver")
    assert "witness 2" in desk.run("reload", status=1).stderr
    assert not takers(cluster.nodes, token)
    eventually(lambda: "lists tokens that were revoked" in desk.run("status").stdout)
    add_token(desk, "newcomer")
    desk.push(cluster)
    assert witness.call("/v1/reload", "")[0] == 200
    assert "witness 2: Other nodes have other tokens" in desk.run("status", status=1).stdout


def test_a_node_whose_files_are_bad_still_drops_the_token(site):
    cluster, desk, token = site
    away = cluster.switches[1]
    away.pause()
    revoke(desk, status=NOT_IN_FORCE)
    desk.push(cluster)
    (cluster.dir / "cluster.key").unlink()
    away.send(signal.SIGCONT)
    eventually(lambda: revision(away) == 2)
    assert answer(away, token) == 401


def test_a_call_that_began_before_the_revoking_is_refused(site):
    cluster, desk, token = site
    body = json.dumps({"counts": [{"prefix": A, "bytes": 1, "packets": 1}]}).encode()
    connection = cluster.replicas[0].connect()
    connection.request("POST", "/v1/publish", headers={**bearer(token), "Content-Length": str(len(body))})
    revoke(desk)
    connection.send(body)
    assert connection.getresponse().status == 401


def test_join_hands_out_the_token_file_that_is_in_force(up, tmp_path):
    cluster = up(replicas=1)
    cluster.file.write_text(cluster.file.read_text().replace("[service]\n", '[service]\ntoken_file = "shared"\n'))
    (cluster.dir / "shared").write_text("a" * 32)
    for node in cluster.nodes:
        assert node.call("/v1/reload", "")[0] == 200
    cluster.run("apply")
    join(cluster, tmp_path / "host")
    assert (tmp_path / "host/shared").read_text().strip() == "a" * 32


def test_join_passes_over_a_witness_that_is_behind(site, tmp_path):
    cluster, desk, _ = site
    behind = cluster.witnesses[0]
    behind.stop()
    revoke(desk, status=NOT_IN_FORCE)
    others = [node for node in cluster.nodes if node is not behind]
    stop(others)
    start([behind, cluster.witnesses[1]])
    join(cluster, tmp_path / "host")
    assert "leaver" not in (tmp_path / "host/cluster.toml").read_text()


def test_a_host_that_was_rolled_back_revokes_nothing(up):
    cluster = up(replicas=1)
    older = cluster.file.read_text()
    token = add_token(cluster)
    right = cluster.file.read_text()
    cluster.run("reload")
    cluster.file.write_text(older)
    cluster.replicas[0].restart()
    cluster.file.write_text(right)
    stop(cluster.switches[:1], loses_folders=True)
    start(cluster.switches[:1])
    cluster.run("reload")
    eventually(cluster.switches[0].ready)
    assert len(takers(cluster.nodes, token)) == len(cluster.nodes)


@pytest.mark.parametrize("role", ["witnesses", "replicas"])
def test_a_file_from_before_the_founding_excuses_no_empty_folder(site, role):
    cluster, desk, token = site
    node = getattr(cluster, role)[0]
    revoke(desk)
    stop(cluster.nodes, loses_folders=True)
    cluster.file.write_text(re.sub(r"(?m)^identity = .*", "", cluster.file.read_text()))
    node.start()
    assert answer(node, token) == 503


@pytest.mark.parametrize("role", ["switches", "witnesses", "replicas"])
def test_a_node_that_starts_first_from_old_files_never_takes_a_token_that_the_others_have_lost(up, role):
    cluster = up(replicas=1)
    token = add_token(cluster)
    cluster.run("reload")
    first, older = getattr(cluster, role)[0], cluster.file.read_text()
    others = [node for node in cluster.nodes if node is not first]
    first.stop()
    cluster.run("tokens", "remove", "leaver")
    cluster.run("reload", status=1)
    stop(others)
    cluster.file.write_text(older)
    (cluster.dir / "cluster.toml.applied").unlink()
    start([first])
    assert answer(first, token) == 503
    start(others)
    assert eventually(lambda: {answer(first, token)} - {503}) == {401}


def test_a_revoked_token_or_role_never_comes_back(site):
    cluster, desk, token = site
    text = desk.file.read_text()
    desk.file.write_text('role = "read"'.join(text.rsplit('role = "operate"', 1)))
    assert "revoked for good" in desk.run("apply").stdout
    desk.file.write_text(text)
    assert "were revoked" in desk.run("apply", status=1).stderr
    assert cluster.replicas[0].call("/v1/reload", "", bearer(token))[0] == 403
    revoke(desk)
    desk.file.write_text(text)
    desk.push(cluster)
    assert "were revoked" in desk.run("reload", status=1).stderr
    assert not takers(cluster.nodes, token)
