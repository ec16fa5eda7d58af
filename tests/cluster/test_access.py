"""TLS, tokens with names and roles, and who gave an order."""

import http.client
import json
import shutil
import socket
import ssl
import subprocess

import pytest
from harness import A, eventually, run
from test_founding import running_nodes

HOST, VICTIM = "198.18.200.1", "192.0.2.7"


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


def test_each_token_may_do_what_its_role_allows_until_it_is_removed(up, tmp_path, monkeypatch):
    lines = tmp_path / "lines"
    lines.touch()
    cluster = up(replicas=2, rules=f'version = 1\n[detect]\npps = 100\n[actions]\njson_lines = "{lines}"\n')
    replica = cluster.replicas[1]
    roles = {"prometheus": "read", "probe": "publish", "alice": "operate"}
    tokens = {name: cluster.run("tokens", "add", name, "--role", role).stdout.strip() for name, role in roles.items()}
    assert "earlier token" in cluster.run("tokens", "add", "alice", "--role", "read", status=1).stderr
    assert not any(token in cluster.file.read_text() for token in (cluster.token, *tokens.values()))
    cluster.run("apply")

    def statuses(path, body=None, node=replica):
        return [node.call(path, body and json.dumps(body), bearer(token))[0] for token in tokens.values()]

    for node in cluster.nodes:
        eventually(lambda: statuses("/v1/status", node=node) == [200] * 3)
    eventually(
        lambda: statuses("/v1/publish", {"counts": [{"prefix": A, "bytes": 1, "packets": 1}]}) == [403, 200, 200]
    )
    assert statuses("/v1/ban", {"prefix": VICTIM, "by": "bob"}) == [403, 403, 400]
    assert statuses("/v1/accept-loss", {"x": 1}, cluster.witnesses[0])[:2] == [403, 403]

    eventually(
        lambda: replica.save({A: (1, 10**6)}) and A in replica.call("/metrics", None, bearer(tokens["prometheus"]))[1]
    )
    public = replica.call("/metrics", headers={})[1]
    assert "tallycast_alert{" in public and A not in public
    assert replica.call("/metrics", headers=bearer("a-token-that-is-not-known"))[0] == 401

    def authors():
        return [
            (it["action"], it["by"], it.get("reason")) for it in map(json.loads, lines.read_text().split("\n")[:-1])
        ]

    monkeypatch.setenv("TALLYCAST_TOKEN", tokens["alice"])
    cluster.run("ban", VICTIM, "--reason", "ticket 4471")
    monkeypatch.delenv("TALLYCAST_TOKEN")
    assert "alice: ticket 4471" in cluster.run("bans").stdout
    eventually(authors)
    eventually(lambda: any('by alice, reason "ticket 4471": done' in it.log.read_text() for it in cluster.replicas))
    (cluster.dir / "api-token").unlink()
    cluster.run("unban", VICTIM)
    eventually(lambda: set(authors()) == {("ban", "alice", "ticket 4471"), ("unban", "the cluster key", None)})

    cluster.run("tokens", "remove", "probe")
    cluster.run("apply")
    eventually(lambda: statuses("/v1/status") == [200, 401, 200])


def test_the_token_file_of_an_earlier_release_works_until_it_is_applied_away(up):
    cluster = up(replicas=1)
    text, old = cluster.file.read_text(), "the-token-of-an-earlier-release"
    (cluster.dir / "old-token").write_text(old)
    cluster.file.write_text(text.replace("[service]", '[service]\ntoken_file = "old-token"'))
    cluster.replicas[0].restart()
    assert cluster.replicas[0].call("/v1/reload", "", bearer(old))[0] == 200

    desk = shutil.copytree(cluster.dir, cluster.dir.with_name("desk"), ignore=shutil.ignore_patterns("*-[0-9]"))
    (desk / "cluster.toml").write_text(text)
    new = run("tokens", "add", "me", "--role", "operate", "--cluster", desk / "cluster.toml").stdout
    (desk / "api-token").write_text(new)
    run("apply", "--cluster", desk / "cluster.toml")
    eventually(lambda: cluster.replicas[0].call("/v1/status", None, bearer(old))[0] == 401)


def add_other_address():
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        pytest.skip("an address beside loopback needs a network of the test's own; see own_network.sh")
    subprocess.run(["ip", "address", "replace", f"{HOST}/32", "dev", "lo"], check=True)
    return HOST


@pytest.fixture
def other_address():
    return add_other_address()


def test_a_cluster_beyond_loopback_speaks_only_tls_with_its_own_certificates(other_address, tmp_path):
    (tmp_path / "list").write_text(A)
    site, other = tmp_path / "site", tmp_path / "other"
    for folder in (site, other):
        run("init", "--dir", folder, "--prefixes", tmp_path / "list", "--hosts", HOST, "--data-dir", folder / "data")

    with running_nodes(site) as nodes:
        address = nodes[2].url.removeprefix("https://")
        run("found", "--cluster", site / "cluster.toml")
        eventually(lambda: nodes[-1].get("/v1/cluster")["all_ready"])
        nodes[1].restart()
        (site / "ca.pem").write_text(run("certificate", "--cluster", site / "cluster.toml").stdout)
        eventually(lambda: nodes[-1].get("/v1/cluster")["all_ready"])
        (other / "ca.pem").replace(site / "ca.pem")
        with pytest.raises(ssl.SSLCertVerificationError):
            nodes[-1].get("/healthz")
        with pytest.raises((ConnectionError, http.client.HTTPException)):
            plain = http.client.HTTPConnection(address)
            plain.request("GET", "/healthz")
            plain.getresponse()
        assert "another cluster key" in run("status", "--cluster", other / "cluster.toml", status=1).stdout

        # Both the call and its answer fill many records.
        (site / "rules.toml").write_text("version = 1\n" + "# A long file.\n" * 100_000)
        run("apply", "--cluster", site / "cluster.toml")
        (tmp_path / "cluster.key").write_bytes((site / "cluster.key").read_bytes())
        (tmp_path / "cluster.key").chmod(0o600)
        eventually(run, "join", "--key", tmp_path / "cluster.key", "--witnesses", address)
        assert (tmp_path / "rules.toml").read_text() == (site / "rules.toml").read_text()
        assert not (tmp_path / "api-token").exists()
