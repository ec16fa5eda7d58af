"""A restore onto other hosts changes addresses, and neither tokens nor rules."""

import shutil
import subprocess

from harness import eventually, run
from hosted import HIGH, LOW, address, await_ready, hosted, lose_folders, own_network, start  # noqa: F401
from test_revoked_tokens import add_token, revoke, takers
from test_rules import rules


def roles(**hosts):
    return [word for role, some in hosts.items() for word in (f"--{role}", ",".join(map(address, some)))]


APART = roles(switches=[4, 5], witnesses=[1, 2, 3], replicas=[4, 5])


def copy_desk(site):
    return shutil.copytree(site.dir, site.root / "copy")


def use_desk(site, folder):
    site.dir, site.file = folder, folder / "cluster.toml"
    site.list_nodes()


def nodes_on(site, hosts):
    return [node for node in site.nodes if node.data_dir.parents[1] in map(site.home, hosts)]


def move(site, hosts):
    """Host N becomes host N + 10, and only those get the files. Returns their nodes."""
    others, site.hosts = [host for host in site.hosts if host not in hosts], []
    for host in hosts:
        site.file.write_text(site.file.read_text().replace(f'"{address(host)}:', f'"{address(host + 10)}:'))
        site.add_host(host + 10)
    site.push()
    site.list_nodes()
    nodes = nodes_on(site, site.hosts)
    site.hosts += others
    return nodes


def replace(site, hosts):
    lose_folders([node for node in nodes_on(site, hosts) if not node.gone()])
    for host in hosts:
        subprocess.run(["ip", "address", "del", f"{address(host)}/32", "dev", "lo"], check=True)
    start(move(site, hosts))


def back_up_and_revoke(site):
    """Leaves the operator with the files from before. Returns the token and the later rules."""
    token = add_token(site)
    site.run("apply")
    site.run("backup", site.root / "backup")
    kept = copy_desk(site)
    (site.dir / "rules.toml").write_text(rules())
    revoke(site)
    use_desk(site, kept)
    return token, site.replicas[0].get("/v1/status")["rules"]


def await_later_revision(site, token, digest):
    await_ready(site.nodes)
    eventually(site.replicas[0].save, {LOW: (1, 1)})
    eventually(lambda: not takers(site.nodes, token))
    assert {replica.get("/v1/status")["rules"] for replica in site.replicas} == {digest}


def test_stopped_nodes_keep_their_later_revision(hosted):  # noqa: F811
    site = hosted(*APART, hosts=5)
    later = back_up_and_revoke(site)
    site.stop()
    replace(site, [1, 2, 3])
    site.run("restore", site.root / "backup")
    start(nodes_on(site, [4, 5]))
    await_later_revision(site, *later)
    eventually(lambda: "Nothing is wrong" in site.run("status").stdout)
    # The folder of the restore lacks the later rules, and must not undo them.
    site.run("tokens", "remove", "leaver")
    assert "--overwrite" in site.run("apply", status=1).stderr
    (site.dir / "rules.toml").write_text(rules())
    site.run("apply")
    await_later_revision(site, *later)


def test_new_witnesses_start_from_older_files_and_the_others_need_none(hosted):  # noqa: F811
    site = hosted(*APART, hosts=5)
    later = back_up_and_revoke(site)
    replace(site, [1, 2, 3])
    site.run("restore", site.root / "backup")
    await_later_revision(site, *later)
    refusal = run("apply", "--cluster", site.root / "desk/cluster.toml", status=1).stderr
    assert "would get another address" in refusal


def test_the_folder_needs_nothing_from_the_command(hosted):  # noqa: F811
    site = hosted()
    token = add_token(site)
    site.run("apply")
    site.run("backup", site.root / "backup")
    replace(site, [3])
    # As if the command had been killed at its very end.
    untouched = copy_desk(site)
    site.run("restore", site.root / "backup")
    use_desk(site, untouched)
    await_ready(site.nodes)
    site.run("tokens", "remove", "leaver")
    site.push()
    site.run("reload")
    assert not takers(site.nodes, token)
    site.run("apply")


def test_a_later_shard_moves_alone(hosted):  # noqa: F811
    site = hosted("--shards", 2, *roles(switches=[1, 2], replicas=[1], witnesses=range(1, 7)), hosts=6)
    site.run("apply")
    site.run("backup", site.root / "backup")
    replace(site, [4, 5, 6])
    assert "Only shard 1" in site.run("restore", site.root / "backup").stdout
    eventually(site.replicas[0].save, {HIGH: (1, 1)})
    (site.dir / "rules.toml").write_text(rules())
    site.run("apply")


def test_a_rehearsal_changes_no_rules_file_and_its_folders_stay_out_of_the_real_cluster(hosted):  # noqa: F811
    site = hosted()
    site.run("apply")
    site.run("backup", site.root / "backup")
    site.stop()
    real = site.dir
    use_desk(site, copy_desk(site))
    start(move(site, [1, 2, 3]))
    site.run("restore", site.root / "backup")
    assert (site.dir / "rules.toml").read_text() == (real / "rules.toml").read_text()
    await_ready(site.nodes)
    site.run("apply")
    site.stop()

    text = (real / "cluster.toml").read_text()
    (real / "cluster.toml").write_text(text.replace(f'"{address(3)}:', f'"{address(13)}:'))
    use_desk(site, real)
    site.push()
    for node in nodes_on(site, [13]):
        node.start()
        eventually(node.gone)
        assert "If that was a rehearsal" in node.log.read_text()


def test_a_file_from_before_two_witnesses_moved_serves_a_backup(hosted):  # noqa: F811
    site = hosted(*APART, hosts=5)
    stale = site.home(4) / "cluster.toml"
    for host in (2, 3):
        lose_folders(nodes_on(site, [host]))
        nodes = move(site, [host])
        site.run("apply")
        start(nodes)
        await_ready(site.nodes)
    assert "from witness" in run("backup", site.root / "backup", "--cluster", stale).stdout
    assert "merely old" in run("restore", site.root / "backup", "--cluster", stale, status=1).stderr


def test_every_node_has_the_backups_tokens_when_the_command_ends(hosted):  # noqa: F811
    site = hosted()
    token = add_token(site)
    site.push()
    site.run("apply")
    revoke(site)
    site.run("backup", site.root / "backup")
    lose_folders(site.nodes[::-1])
    start(site.switches + site.witnesses)
    eventually(site.switches[1].get, "/v1/status")
    eventually(site.switches[0].get, "/v1/status")
    site.run("restore", site.root / "backup")
    assert not takers(site.switches + site.witnesses, token)
    start(site.replicas)
    await_ready(site.nodes)
    assert not takers(site.nodes, token)
