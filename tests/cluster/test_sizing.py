"""`init`, when it is told the load."""

import tomllib
from collections import Counter

import pytest
from harness import run

SERVICES = ("switch", "witness", "aggregator", "leaf")


def hosts(count, first=0):
    return ",".join(f"127.1.{i // 200}.{i % 200 + 1}" for i in range(first, first + count))


def host_of(node):
    return node["address"].split(":")[0]


@pytest.fixture
def init(tmp_path):
    (tmp_path / "list").write_text("".join(f"10.{i // 256}.{i % 256}.0/24\n" for i in range(4096)))

    def call(*options, status=0):
        result = run("init", "--dir", tmp_path / "site", "--prefixes", tmp_path / "list", *options, status=status)
        if status:
            assert not (tmp_path / "site").exists()
            return result.stderr
        return tomllib.loads((tmp_path / "site/cluster.toml").read_text())

    return call


def test_a_light_load_keeps_the_usual_cluster(init):
    cluster = init("--hosts", hosts(3), "--prefixes-per-tick", 1000)
    assert [len(cluster.get(role, [])) for role in SERVICES] == [2, 3, 0, 0]


def test_a_heavy_load_gets_shards_switches_and_two_tiers_of_leaves_on_separate_hosts(init):
    cluster = init("--hosts", hosts(400), "--prefixes-per-tick", 1000)
    assert (cluster["shards"], len(cluster["switch"]), len(cluster["witness"])) == (2, 14, 6)
    assert cluster["tuning"]["spread_over_switches"]
    assert max(Counter(host_of(node) for role in SERVICES for node in cluster[role]).values()) == 1
    fed = Counter(node.get("leaf") for node in cluster["leaf"] + cluster["replica"])
    assert max(fed.values()) <= 10
    assert all("leaf" in cluster["leaf"][replica["leaf"]] for replica in cluster["replica"])


def test_fast_hosts_need_few_nodes(init):
    cluster = init("--hosts", hosts(400), "--prefixes-per-tick", 1000, "--host-datagrams", 800_000)
    assert [len(cluster[role]) for role in SERVICES[:3]] == [4, 3, 3]
    assert len(cluster["leaf"]) <= 12


def test_no_host_is_fast_enough_to_sum_four_times_that_load_in_one_shard(init):
    assert init("--hosts", hosts(400), "--prefixes-per-tick", 4000, "--host-datagrams", 5_000_000)["shards"] == 2


def test_replicas_that_share_a_host_take_its_leaf(init):
    crowded = hosts(18, 100)
    replicas = ",".join((crowded.split(",") * 23)[:400])
    leaves = ",".join([hosts(4, 50), crowded, crowded])
    cluster = init("--hosts", hosts(23), "--replicas", replicas, "--leaves", leaves, "--prefixes-per-tick", 1000)
    assert all(host_of(cluster["leaf"][replica["leaf"]]) == host_of(replica) for replica in cluster["replica"])
    assert [leaf.get("leaf") for leaf in cluster["leaf"][:9]] == [None] * 4 + [0, 1, 2, 3, 0]


@pytest.mark.parametrize(
    "options, complaint",
    [
        (["--hosts", hosts(3), "--replicas", hosts(400)], "needs 14 switches, 6 witnesses, 3 aggregators and"),
        (["--hosts", hosts(400), "--switches", hosts(2)], "(12 more for the role of switch)"),
        (["--hosts", hosts(400), "--witnesses", hosts(3)], "(3 more for the role of witness)"),
        (["--hosts", hosts(400), "--shards", 1], "needs 2 shards"),
        (["--hosts", hosts(400), "--aggregators", 0], "datagrams a second, for each replica"),
        (["--hosts", hosts(1000)], "hosts that carry 260000 datagrams a second, for each meter"),
    ],
    ids=range(6),
)
def test_it_says_what_is_lacking_and_writes_nothing(init, options, complaint):
    assert complaint in init(*options, "--prefixes-per-tick", 1000, status=1)
