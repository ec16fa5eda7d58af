"""Named ingresses, and adding and retiring them on a running cluster."""

import json
import socket
import tomllib

import pytest
from harness import A, B, Node, eventually, run
from test_rules import flagged, rules


def add(cluster, name, *options):
    """Returns the new replica, not yet started."""
    with socket.socket() as probe:
        # Another loopback address keeps the port apart from those that other clusters choose.
        probe.bind(("127.0.0.3", 0))
        address = "%s:%d" % probe.getsockname()
    cluster.run("ingress", "add", name, address, *options)
    last = cluster.replicas[-1]
    entry = {
        "role": "replica",
        "id": last.id + 1,
        "pid": 0,
        "http": f"http://{address}",
        "argv": [*last.argv[:-1], name],
    }
    node = Node({**entry, "data_dir": cluster.dir, "log": cluster.dir / f"{name}.log"}, cluster.token)
    cluster.nodes.append(node)
    cluster.replicas.append(node)
    return node


def runs(nodes):
    return [node.get("/v1/status")["run"] for node in nodes]


def silent(replica):
    return replica.get("/v1/status")["silent_publishers"]


@pytest.mark.parametrize(
    "options",
    [(), ("--aggregators", 3, "--leaves", 2), ("--aggregators", 1, "--shards", 2)],
    ids=["updates", "sums", "shards"],
)
def test_an_ingress_comes_and_goes_with_no_restart_and_its_counts_stay(up, tmp_path, options):
    log = tmp_path / "actions.jsonl"
    cluster = up(*options, rules=rules(f'ban_unit = "prefix"\n[actions]\njson_lines = "{log}"\n'))
    old_nodes, first = list(cluster.nodes), cluster.replicas[0]
    before = runs(old_nodes)
    first.save({A: (1, 1)})
    cluster.file.write_text("# Kept.\n" + cluster.file.read_text())

    new = add(cluster, "ams1")
    new.start()
    eventually(new.ready)
    new.save({A: (10, 1)})
    cluster.await_totals({A: (11, 2)})
    eventually(lambda: "Nothing is wrong" in cluster.run("status").stdout)
    assert "replica 3 (ams1)" in cluster.run("status").stdout and 'name="ams1"' in new.get("/metrics")
    assert json.loads(cluster.run("status", "--replica", "ams1", "--json").stdout)["id"] == 3
    eventually(lambda: new.save({B: (10**8, 10**6)}) and all(flagged(replica) for replica in cluster.replicas))
    assert first.alerts()[0]["ingresses"][0] == {"replica": 3, "name": "ams1", "share": 1}
    ban = json.loads(eventually(lambda: log.exists() and log.read_text()).splitlines()[0])
    assert ban["alert"]["ingresses"][0]["name"] == "ams1"

    new.stop()
    eventually(lambda: silent(first) == [3])
    new.start()
    eventually(new.ready)
    cluster.run("ingress", "retire", "ams1")
    assert new.process.wait() == 0
    cluster.replicas.remove(new)
    cluster.await_totals({A: (11, 2)})
    eventually(lambda: "Nothing is wrong" in cluster.run("status").stdout)
    assert "retired" in run(*new.argv[1:]).stderr and silent(first) == []
    assert runs(old_nodes) == before and cluster.file.read_text().startswith("# Kept.")


def test_an_input_can_name_its_replicas(up):
    cluster = up()
    named = cluster.file.read_text().replace('data_dir = "replica-1"', 'name = "lon1"\ndata_dir = "replica-1"')
    cluster.file.write_text(named + '[[input]]\nreplicas = ["par1"]\npcap = "p"\nstart_file = "s"\n')
    assert 'input.replicas there is no replica "par1"' in cluster.run("check", status=1).stderr
    cluster.file.write_text(cluster.file.read_text().replace("par1", "lon1"))
    assert cluster.run("reload", status=1).stderr.startswith("replica 1 (lon1): These have changed")


def test_the_rules_can_name_an_actor_that_has_just_been_given_its_name(up, tmp_path):
    cluster = up("--aggregators", 1, rules=rules("[actions]\nactors = [1]\n"))
    cluster.file.write_text(cluster.file.read_text().replace('"replica-1"', '"replica-1"\nname = "lon1"'))
    (tmp_path / "rules.toml").write_text(rules('[actions]\nactors = ["lon1"]\n'))
    assert "3 of 3 replicas and 1 of 1 aggregators" in cluster.run("reload").stdout


def test_status_names_the_nodes_that_have_not_heard_of_a_new_ingress(up):
    cluster = up()
    new = add(cluster, "ams1", "--no-reload")
    new.start()
    switch = cluster.switches[0]
    eventually(lambda: 'cause="unknown_node"' in switch.get("/metrics"))
    text = cluster.run("status", status=1).stdout
    assert "Refusing replica 3, which is missing from this node's cluster file" in text and "UDP" not in text
    cluster.run("reload")
    eventually(new.ready)


def test_a_retired_replica_that_has_not_been_told_is_named(up):
    cluster = up()
    odd, other = cluster.replicas[2], cluster.dir / "other.toml"
    other.write_text(cluster.file.read_text())
    odd.stop()
    odd.argv[odd.argv.index(str(cluster.file))] = str(other)
    odd.start()
    eventually(odd.ready)
    assert "replica 2: It is retired, but" in cluster.run("ingress", "retire", 2, status=1).stderr
    eventually(lambda: "replica 2: It is retired, but" in cluster.run("status").stdout)
    other.write_text(cluster.file.read_text())
    cluster.run("reload")
    assert odd.process.wait() == 0


def test_status_names_a_node_with_other_variables(up):
    cluster = up()
    odd, other = cluster.replicas[2], cluster.dir / "other.toml"
    other.write_text(cluster.file.read_text() + '[[variable]]\nname = "more"\nkeys = 1\n')
    odd.stop()
    odd.argv[odd.argv.index(str(cluster.file))] = str(other)
    odd.start()
    eventually(lambda: 'cause="other_variables"' in cluster.switches[0].get("/metrics"))
    eventually(lambda: odd.get("/v1/status")["problems"])
    text = cluster.run("status", status=1).stdout
    assert "replica 2: Its cluster file has other variables" in text and "UDP" not in text


@pytest.mark.parametrize(
    "arguments, cause",
    [
        (["add", "fra1", "127.0.0.9"], "two replicas have the name fra1"),
        (["add", "1st", "127.0.0.9"], "must start with a letter"),
        (["add", 'a"\nb', "127.0.0.9"], "must start with a letter"),
        (["add", "new", "127.0.0.1:7400"], "two nodes have the address"),
        (["add", "new", "127.0.0.1:0"], "not a host"),
        (["retire", "nobody"], 'no replica "nobody"'),
        (["retire", "fra1"], "is an actor"),
    ],
)
def test_a_bad_change_is_refused_and_leaves_the_file_alone(tmp_path, arguments, cause):
    (tmp_path / "list").write_text(A)
    (tmp_path / "rules").write_text('version = 1\n[actions]\njson_lines = "log"\n')
    options = ["--prefixes", tmp_path / "list", "--rules", tmp_path / "rules", "--hosts", "fra1=127.0.0.1,localhost"]
    run("init", "--dir", tmp_path / "site", *options)
    file = tmp_path / "site/cluster.toml"
    before = file.read_text()
    assert [node["name"] for node in tomllib.loads(before)["replica"]] == ["fra1", "localhost"]
    assert cause in run("ingress", *arguments, "--cluster", file, "--no-reload", status=1).stderr
    assert file.read_text() == before and not list(file.parent.glob("*.draft"))
