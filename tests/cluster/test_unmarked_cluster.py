"""A cluster from `init` whose operator has not marked it as founded."""

import shutil
import time
import tomllib
from contextlib import contextmanager

import pytest
from harness import PROGRAM, A, Node, eventually, run


class CountsFromZero(Exception):
    pass


@contextmanager
def running(site):
    """Yields the only replica."""
    file, token = site / "cluster.toml", (site / "api-token").read_text().strip()
    nodes = []
    try:
        for role in ("switch", "witness", "replica"):
            for number, spec in enumerate(tomllib.loads(file.read_text())[role]):
                argv = [PROGRAM, role, "--cluster", str(file), "--id", str(number)]
                entry = dict(role=role, id=number, pid=0, http=f"http://{spec['http']}", argv=argv)
                nodes.append(Node({**entry, "data_dir": "", "log": site / "log"}, token))
                nodes[-1].start()
        yield nodes[-1]
    finally:
        for node in nodes:
            node.process.kill()
            node.process.wait()


@pytest.mark.xfail(strict=True, raises=CountsFromZero, reason="journal/bugs/2407-init-does-not-mark-founded.md")
def test_witnesses_that_all_lose_their_folders_do_not_count_from_zero(tmp_path):
    site, data = tmp_path / "site", tmp_path / "data"
    (tmp_path / "list").write_text(f"{A}\n")
    place = ("--hosts", "127.0.0.1", "--port", 7460, "--data-dir", data)
    run("init", "--dir", site, "--prefixes", tmp_path / "list", *place)
    with running(site) as replica:
        eventually(replica.ready)
        replica.save({A: (700, 7)})
    shutil.rmtree(data)
    with running(site) as replica:
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            status, answer = eventually(replica.read, [A])
            if status == 200 and answer["totals"][0]["packets"] == 0:
                raise CountsFromZero
            time.sleep(0.1)
