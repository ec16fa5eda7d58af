"""A replica that comes back with a folder from before its router was moved."""

import shutil
import signal
import time
from pathlib import Path

from harness import eventually
from test_owners import Site, site  # noqa: F401
from test_sflow import HOST, Router, flagged


def test_it_neither_doubles_nor_flags_while_the_witnesses_are_away(site: Site, tmp_path: Path) -> None:  # noqa: F811
    old, router = site.replicas[1], Router(1, site.to(1, 2))
    site.declare(1)
    old.stop(signal.SIGTERM)
    shutil.copytree(old.data_dir, tmp_path / "old")
    old.start()
    eventually(old.fresh)
    with router.playing(HOST, 0.7):
        site.await_owner(1, at=(1, 2))
        site.declare(2)
        site.await_owner(2, at=(1, 2))
        old.stop(signal.SIGTERM)
        shutil.rmtree(old.data_dir)
        shutil.copytree(tmp_path / "old", old.data_dir)
        for witness in site.cluster.witnesses[:2]:
            witness.pause()
        old.start()
        eventually(lambda: not old.refuses())
        time.sleep(5)
        for witness in site.cluster.witnesses[:2]:
            witness.send(signal.SIGCONT)
        eventually(old.fresh)
        site.await_owner(2, at=(1, 2))
    site.await_total(router)
    assert flagged(site.replicas[0]) == set()
