"""Revisions as release 0.9.0 stored them, with no stamps."""

import hashlib
import re
import struct
import zlib

from test_apply import revision
from test_revoked_tokens import add_token, answer, start, stop


def restart_with(cluster, text):
    """Leaves only a switch running, whose folder has this cluster file as revision 1."""

    def sized(data):
        return struct.pack("<I", len(data)) + data

    stop(cluster.nodes)
    texts = text.encode(), (cluster.dir / "rules.toml").read_bytes()
    stored = struct.pack("<BQQII", 1, 7, 1, *map(len, texts)) + sized(zlib.compress(b"".join(texts)))
    copy = sized(re.search(r'(?m)^name = "(.*)"', text)[1].encode()) + sized(stored)
    switch = cluster.switches[0]
    switch.data_dir.mkdir(exist_ok=True)
    (switch.data_dir / "applied").write_bytes(hashlib.sha256(copy).digest() + copy)
    start([switch])
    return switch


def test_a_revision_may_leave_a_witnesss_folder_to_its_host(up):
    cluster = up(replicas=1)
    assert revision(restart_with(cluster, cluster.file.read_text().replace('data_dir = "witness-2"', ""))) == 1


def test_one_that_an_undone_resharding_left_behind_stays_unused(up):
    cluster = up(replicas=1)
    cluster.run("reload")
    assert revision(restart_with(cluster, cluster.file.read_text().replace('name = "cluster-', 'name = "x'))) == 0


def test_an_unstamped_edit_of_it_revokes_a_token_for_good(up):
    cluster = up(replicas=1)
    token = add_token(cluster)
    text = cluster.file.read_text()
    (cluster.dir / "cluster.toml.applied").write_text("7.1 digest\n")
    switch = restart_with(cluster, text)
    cluster.run("tokens", "remove", "leaver")
    assert revision(switch) == 1 and switch.call("/v1/reload", "")[0] == 200
    cluster.file.write_text(text)
    switch.call("/v1/reload", "")
    assert answer(switch, token) == 401
