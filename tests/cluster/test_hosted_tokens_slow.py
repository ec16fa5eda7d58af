"""One host's old file revokes no token at the others."""

from hosted import await_ready, hosted, own_network, start  # noqa: F401
from test_revoked_tokens import add_token, answer, takers


def test_a_host_with_an_old_file_starts_first_after_a_power_cut(hosted):  # noqa: F811
    site = hosted()
    older = site.file.read_text()
    token = add_token(site)
    site.push()
    site.run("reload")
    site.stop()
    (site.home(1) / "cluster.toml").write_text(older)
    first, others = ([node for node in site.nodes if (node.id == 0) == is_first] for is_first in (True, False))
    start(first)
    assert {answer(node, token) for node in first} == {503}
    start(others)
    await_ready(site.nodes)
    assert len(takers(site.nodes, token)) == len(site.nodes)
