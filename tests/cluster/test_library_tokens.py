"""A library's cluster runs by its hosts' files, and `reload` revokes its tokens."""

import random
import secrets
import shutil
import signal

import pytest
from harness import PROGRAM, ROOT, Node, eventually, run
from hosted import await_ready
from test_revoked_tokens import add_token, answer, start, stop, takers

PORTS = {("switch", 0): 7500, ("witness", 0): 7510, ("witness", 1): 7511, ("witness", 2): 7512}


class LibrarySite:
    """The examples' cluster, with a folder for the operator and one for each node."""

    def __init__(self, root):
        host = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1"
        self.file = root / "cluster.toml"
        self.file.write_text((ROOT / "examples/cluster.toml").read_text().replace("127.0.0.1", host))
        (root / "cluster.key").write_text(secrets.token_hex(32))
        self.kept, self.leaver, self.nodes = add_token(self, "kept"), add_token(self), []
        for (role, number), port in PORTS.items():
            (home := root / f"{role}-{number}").mkdir()
            shutil.copy(root / "cluster.key", home)
            argv = [PROGRAM, role, "--cluster", str(home / "cluster.toml"), "--id", str(number)]
            entry = dict(role=role, id=number, pid=0, http=f"http://{host}:{port}", argv=argv)
            self.nodes.append(Node({**entry, "data_dir": home / "data" / home.name, "log": home / "log"}, self.kept))

    def run(self, *arguments, status=None):
        return run(*arguments, "--cluster", self.file, status=status)

    def push(self, text=None):
        for node in self.nodes:
            node.file("part").write_text(text or self.file.read_text())
            node.file("part").rename(node.file("cluster.toml"))


@pytest.fixture
def library(tmp_path):
    site = LibrarySite(tmp_path)
    site.push()
    try:
        start(site.nodes)
        site.run("found")
        site.push()
        await_ready(site.nodes)
        yield site
    finally:
        stop([node for node in site.nodes if node.process and not node.gone()])


@pytest.mark.parametrize("by_hand", [False, True])
def test_a_revocation_names_a_silent_node_and_outlasts_old_files_and_a_lost_folder(library, by_hand):
    switch, *witnesses = library.nodes
    older = library.file.read_text()
    assert len(takers(library.nodes, library.leaver)) == len(library.nodes)
    if by_hand:
        library.file.write_text(older[: older.rindex("[[token]]")])
    else:
        library.run("tokens", "remove", "leaver")
    library.push()
    switch.pause()
    assert "not reached switch 0," in library.run("reload", status=1).stderr
    switch.send(signal.SIGCONT)
    library.run("reload")
    assert not takers(library.nodes, library.leaver)

    library.push(older)
    stop(library.nodes)
    shutil.rmtree(witnesses[0].data_dir)
    start([switch, witnesses[0]])
    assert {answer(node, library.leaver) for node in (switch, witnesses[0])} == {503}
    start(witnesses[1:])
    for node in library.nodes:
        assert eventually(lambda node=node: {answer(node, library.leaver)} - {503}) == {401}
        assert answer(node, library.kept) == 200
