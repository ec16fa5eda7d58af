"""The addresses that a restore gave hold until something later replaces them, and no longer."""

import shutil
import subprocess

import pytest
from harness import eventually
from hosted import LOW, address, await_ready, hosted, lose_folders, own_network, start  # noqa: F401
from test_apply import DIRECT, NOT_IN_FORCE
from test_moved_restores_slow import APART, copy_desk, move, nodes_on, replace, roles, use_desk


def restore_onto_new(site, hosts):
    """Returns a copy of the operator's folder from before."""
    site.run("apply")
    site.run("backup", site.root / "backup")
    before = copy_desk(site)
    replace(site, hosts)
    for node in site.nodes:
        eventually(node.get, "/v1/status")
    site.run("restore", site.root / "backup")
    await_ready(site.nodes)
    return before


@pytest.mark.parametrize("moves_all", [False, True])
def test_witnesses_are_carried_back_to_their_first_hosts(hosted, moves_all):  # noqa: F811
    site = hosted() if moves_all else hosted(*APART, hosts=5)
    before = restore_onto_new(site, [1, 2, 3])
    site.stop()
    folders = [witness.data_dir for witness in site.witnesses]
    site.file.write_text((before / "cluster.toml").read_text())
    for host in (1, 2, 3):
        subprocess.run(["ip", "address", "del", f"{address(host + 10)}/32", "dev", "lo"], check=True)
        shutil.rmtree(site.home(host))
        site.add_host(host)
    assert "Copy this folder" in site.run("apply", DIRECT, status=NOT_IN_FORCE).stdout
    site.push()
    site.list_nodes()
    for witness, folder in zip(site.witnesses, folders):
        shutil.copytree(folder, witness.data_dir)
    start(site.nodes)
    eventually(site.run, "adopt")
    await_ready(site.nodes)
    eventually(site.replicas[0].save, {LOW: (1, 1)})
    site.run("apply")


def test_a_rebuild_from_an_earlier_folder_follows_the_restore(hosted, tmp_path):  # noqa: F811
    site, gathered = hosted(), tmp_path / "gathered"
    before = restore_onto_new(site, [3])
    site.stop()
    for witness in site.witnesses:
        shutil.copytree(witness.data_dir, gathered / witness.data_dir.name)
    use_desk(site, before)
    site.run("prefixes", "renumber", "--folders", gathered)
    assert f"{address(13)}:" in site.file.read_text()
    assert f"{address(3)}:" not in site.file.read_text()


def test_later_files_outrank_the_move_in_a_backup(hosted):  # noqa: F811
    site = hosted(*roles(switches=[1, 2], witnesses=[1, 2, 3], replicas=[1, 4]), hosts=4)
    restore_onto_new(site, [3, 4])
    site.run("backup", site.root / "second")
    lose_folders(nodes_on(site, [14]))
    subprocess.run(["ip", "address", "del", f"{address(14)}/32", "dev", "lo"], check=True)
    ingress = move(site, [14])
    site.run("apply")
    site.push()
    others = nodes_on(site, [1, 2, 13])
    lose_folders(others[::-1])
    start(others)
    site.run("restore", site.root / "second")
    start(ingress)
    await_ready(site.nodes)
    eventually(ingress[0].save, {LOW: (1, 1)})
