"""A restore, a resharding and `up` go on from the latest configuration, whichever copy of the files they are given."""

import re
import shutil
import time

from harness import A, Cluster, Node, eventually
from hosted import await_problem, await_ready
from test_actors import HOST, HOST_V6, Outputs
from test_apply import LOGGED, Desk, await_flag, revision
from test_revoked_tokens import answer, revoke, site, start, stop, takers  # noqa: F401
from test_rules import rules

LONGER_THAN_A_NEW_ACTOR_WAITS_S = 8


def moved(node, folder, url, *more):
    """The same node, or with `more` another replica, as it runs from another folder."""
    argv = [*node.argv[: -1 if more else None], *more]
    argv[argv.index("--cluster") + 1] = str(folder / "cluster.toml")
    entry = {"role": node.role, "id": int(argv[-1]), "pid": 0, "http": url, "argv": argv}
    return Node({**entry, "data_dir": folder / node.data_dir.name, "log": folder / "moved.log"}, node.token)


def test_a_restore_keeps_a_revoking_that_only_the_operators_files_have(site, tmp_path):  # noqa: F811
    cluster, desk, token = site
    desk.run("backup", tmp_path / "backup")
    revoke(desk)
    stop(cluster.nodes, loses_folders=True)
    start(cluster.nodes)
    assert "run by revision 2" in desk.run("restore", tmp_path / "backup").stdout
    eventually(lambda: {revision(node) for node in cluster.nodes} == {2})
    await_ready(cluster.nodes)
    assert not takers(cluster.nodes, token)


def test_a_switch_gives_back_the_revision_that_a_restore_lost(site, tmp_path):  # noqa: F811
    cluster, desk, token = site
    desk.run("backup", tmp_path / "backup")
    revoke(desk)
    kept = cluster.switches[1]
    lost = [node for node in cluster.nodes if node is not kept]
    kept.stop()
    stop(lost, loses_folders=True)
    start(lost)
    cluster.run("restore", tmp_path / "backup")
    eventually(lambda: {revision(node) for node in lost} == {1})
    kept.start()
    eventually(lambda: not takers(cluster.nodes, token))


def test_a_rehearsed_restore_saves_by_itself_and_leaves_the_real_cluster_alone(up, tmp_path):
    cluster = up(replicas=1)
    (cluster.dir / "rules.toml").write_text(rules(LOGGED))
    cluster.run("apply")
    spare = Desk(cluster, "spare")
    shutil.copy(cluster.dir / "prefixes.packed", spare.dir)
    (cluster.dir / "rules.toml").write_text(rules(LOGGED, pps=3000))
    cluster.run("apply")
    cluster.run("backup", tmp_path / "backup")
    spare.file.write_text(spare.file.read_text().replace("127.0.0.1:", "127.0.0.3:"))
    nodes = [moved(node, spare.dir, node.url.replace(".1:", ".3:")) for node in cluster.nodes]
    real, replica = cluster.replicas[0], next(node for node in nodes if node.role == "replica")
    cluster.nodes += nodes
    start(nodes)
    spare.run("restore", tmp_path / "backup")
    spare.await_health()
    assert replica.get("/v1/status")["rules"] == real.get("/v1/status")["rules"]
    replica.restart()
    eventually(replica.save, {A: (1, 1)})
    spare.run("ban", "192.0.2.7")
    assert real.get("/v1/bans")["bans"] == [] and real.totals([A]) == {A: (0, 0)} and revision(real) == 2


def test_a_rehearsed_restore_runs_no_unban_script_for_the_real_clusters_bans(up, tmp_path):
    outputs = Outputs(tmp_path)
    cluster = up(replicas=1)
    (cluster.dir / "rules.toml").write_text(rules(f'[actions.script]\npath = "{outputs.script}"\n'))
    cluster.run("apply")
    cluster.run("ban", HOST)
    eventually(lambda: outputs.told() and cluster.replicas[0].metric("actions_backed_up"))
    cluster.run("backup", tmp_path / "backup")
    spare = Desk(cluster, "spare")
    shutil.copy(cluster.dir / "prefixes.packed", spare.dir)
    spare.file.write_text(spare.file.read_text().replace("127.0.0.1:", "127.0.0.3:"))
    nodes = [moved(node, spare.dir, node.url.replace(".1:", ".3:")) for node in cluster.nodes]
    cluster.nodes += nodes
    start(nodes)
    said = spare.run("restore", tmp_path / "backup").stdout
    await_ready(nodes)
    eventually(spare.run, "ban", HOST_V6)
    eventually(lambda: "2001:db8::7 ban" in outputs.told())
    time.sleep(LONGER_THAN_A_NEW_ACTOR_WAITS_S)
    assert "192.0.2.7 unban" not in outputs.told() and f"run it yourself for: {HOST}" in said


def test_an_added_replica_starts_from_older_files_and_a_restore_from_those_finds_it(up, tmp_path):
    cluster = up(replicas=1)
    desk, first = Desk(cluster), cluster.replicas[0]
    added = moved(first, cluster.dir, first.url.replace(".1:", ".3:"), "1")
    desk.run("ingress", "add", "ams1", added.url.removeprefix("http://"), "--no-reload")
    desk.run("apply")
    cluster.nodes.append(added)
    start([added])
    desk.await_health()
    desk.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup")
    eventually(added.save, {A: (1, 1)})


def test_a_resharding_from_older_files_keeps_the_tokens_and_rules_even_without_its_first_shard(
    site, resume  # noqa: F811
):
    cluster, desk, token = site
    desk.rules.write_text(rules())
    revoke(desk)
    applied = cluster.replicas[0].get("/v1/status")["rules"]
    cluster.stop()
    assert "older than revision 2" in cluster.run("reshard", "--shards", 2).stderr
    assert "leaver" not in cluster.file.read_text()
    alone = cluster.replicas[0]
    start([alone])
    assert alone.get("/v1/status")["rules"] == applied and answer(alone, token) == 503
    alone.stop()
    assert not takers(resume(cluster.dir).nodes, token)


def test_undoing_a_resharding_brings_no_token_back_and_voids_no_later_change(site, resume):  # noqa: F811
    cluster, _, token = site
    cluster.stop()
    cluster.run("reshard", "--shards", 2)
    resharded = resume(cluster.dir)
    revoke(resharded)
    resharded.stop()
    shutil.copy(f"{cluster.file}.before-reshard", cluster.file)
    start(cluster.nodes)
    await_ready(cluster.nodes)
    assert not takers(cluster.nodes, token)
    desk = Desk(cluster, "undone")
    desk.run("tokens", "remove", "leaver")
    desk.rules.write_text(rules())
    eventually(cluster.replicas[0].ready)
    desk.run("apply", "--overwrite", re.search(r"--overwrite (\d+)", desk.run("apply", status=1).stderr)[1])
    await_flag(cluster.replicas[0], A)


def test_the_options_of_up_replace_applied_rules_and_nothing_else(site):  # noqa: F811
    cluster, desk, token = site
    revoke(desk)
    cluster.stop()
    resumed = Cluster(cluster.dir, "--threshold-pps", 2000, "--replicas", 2)
    try:
        assert not takers(resumed.nodes, token)
        await_flag(resumed.replicas[1], A)
    finally:
        resumed.stop()


def test_a_node_that_knows_only_dead_addresses_is_given_the_revision(up):
    cluster = up(replicas=1)
    old, switch = Desk(cluster, "old"), cluster.switches[1]
    cluster.run("apply")
    switch.stop()
    text = old.file.read_text()
    own = switch.url.removeprefix("http://")
    old.file.write_text(text.replace("127.0.0.1:", "127.0.0.3:").replace(own.replace(".1:", ".3:"), own))
    cluster.nodes.append(moved(switch, old.dir, switch.url))
    start(cluster.nodes[-1:])
    eventually(lambda: revision(switch) == 1 and switch.ready())


def move_in(desk, node):
    address = node.url.removeprefix("http://")
    desk.file.write_text(desk.file.read_text().replace(address, address.replace(".1:", ".3:")))
    return moved(node, desk.dir, node.url.replace(".1:", ".3:"))


def test_a_restore_moves_only_running_nodes_and_undoes_no_later_file(site, tmp_path):  # noqa: F811
    cluster, desk, token = site
    desk.run("backup", tmp_path / "backup")
    kept = desk.copy("kept")
    replica = cluster.replicas[0]
    earlier = replica.get("/v1/status")["rules"]
    desk.rules.write_text(rules(pps=3000))
    revoke(desk)
    eventually(lambda: replica.get("/v1/status")["rules"] != earlier)
    later = replica.get("/v1/status")["rules"]
    desk.push(cluster)
    switch = cluster.switches[1]
    others = [node for node in cluster.nodes if node is not switch]
    stop(cluster.nodes, loses_folders=True)
    cluster.nodes.append(move_in(kept, switch))
    start(others)
    assert "applied address" in kept.run("restore", tmp_path / "backup").stdout
    eventually(lambda: replica.get("/v1/status")["rules"] == later)
    start([switch])
    await_ready([*others, switch])
    assert not takers([*others, switch], token)
    stop([*others, switch], loses_folders=True)
    start(cluster.nodes[-1:])
    start(others)
    await_problem(cluster.nodes[-1:], "has it on another host")
    assert answer(cluster.nodes[-1], cluster.token) == 503
    assert "switch 1 moves" in kept.run("restore", tmp_path / "backup").stdout
    await_ready([*others, cluster.nodes[-1]])
    assert not takers([*others, cluster.nodes[-1]], token)
    assert replica.get("/v1/status")["rules"] == later


def test_the_folder_that_moved_a_node_in_a_restore_stays_up_to_date(site, tmp_path):  # noqa: F811
    cluster, desk, token = site
    desk.run("backup", tmp_path / "backup")
    stop(cluster.nodes, loses_folders=True)
    cluster.witnesses[2].url = move_in(desk, cluster.witnesses[2]).url
    desk.push(cluster)
    start(cluster.nodes)
    desk.run("restore", tmp_path / "backup")
    await_ready(cluster.nodes)
    desk.run("tokens", "remove", "leaver")
    eventually(desk.run, "apply", "--dry-run")
    desk.push(cluster)
    desk.run("reload")
    assert not takers(cluster.nodes, token)


def test_an_edit_revokes_a_token_after_a_resharding_was_undone(site, resume):  # noqa: F811
    cluster, _, token = site
    cluster.stop()
    cluster.run("reshard", "--shards", 2)
    resharded = resume(cluster.dir)
    resharded.run("apply")
    resharded.stop()
    shutil.copy(f"{cluster.file}.before-reshard", cluster.file)
    cluster.run("tokens", "remove", "leaver")
    start(cluster.nodes)
    await_ready(cluster.nodes)
    assert not takers(cluster.nodes, token)
