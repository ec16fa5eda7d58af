"""`init`, when it is told the load."""

import tomllib
from collections import Counter

import pytest
from harness import ROOT, run

SMALL_HOSTS = ("--host-datagrams", 130_000)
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
    cluster = init("--hosts", hosts(400), "--prefixes-per-tick", 1000, *SMALL_HOSTS)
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
    cluster = init(
        "--hosts", hosts(23), "--replicas", replicas, "--leaves", leaves, "--prefixes-per-tick", 1000, *SMALL_HOSTS
    )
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
    assert complaint in init(*options, "--prefixes-per-tick", 1000, *SMALL_HOSTS, status=1)


@pytest.fixture
def listed(init, tmp_path):
    def call(hosts_text, paths_text, *options, status=0):
        (tmp_path / "hosts.csv").write_text(hosts_text)
        (tmp_path / "paths.csv").write_text(paths_text)
        paths = ("--paths-file", tmp_path / "paths.csv") if paths_text else ()
        return init("--hosts-file", tmp_path / "hosts.csv", *paths, *options, status=status)

    return call


def world(cores):
    scenario = tomllib.loads((ROOT / "scenarios/world.toml").read_text())
    rows = ["host,role,region,site"]
    for number, region in enumerate(scenario["region"]):
        rows += [f"127.2.{number}.{i + 1},ingress,{region['name']}," for i in range(region["replicas"])]
        rows += [f"127.3.{number}.{i + 1},core,{region['name']},{'aab'[i % 3]}" for i in range(cores)]
    paths = [f"{','.join(path['between'])},{path['rtt_ms']}" for path in scenario["path"]]
    return "\n".join(rows), "\n".join(["from,to,rtt_ms", *paths])


def test_the_world_fits_three_servers_in_each_region(listed, tmp_path):
    cluster = listed(*world(3), "--prefixes-per-tick", 1000)
    assert (len(cluster["replica"]), len(cluster["path"])) == (400, 15)
    assert all(host_of(node).startswith("127.3.") for role in SERVICES for node in cluster.get(role, []))
    assert len({witness["region"] for witness in cluster["witness"]}) == len(cluster["witness"]) == 3
    for region in {replica["region"] for replica in cluster["replica"]}:
        for role in ("switch", "aggregator"):
            assert sorted(node["site"] for node in cluster[role] if node["region"] == region) == ["a", "b"]
    assert "Warning" not in run("check", "--cluster", tmp_path / "site/cluster.toml").stderr


def test_slower_servers_get_leaves_in_their_replicas_own_region(listed):
    options = ("--prefixes-per-tick", 1000, "--host-datagrams", 800_000)
    assert "leaves in " in listed(*world(3), *options, status=1)
    cluster = listed(*world(6), *options)
    assert all(cluster["leaf"][replica["leaf"]]["region"] == replica["region"] for replica in cluster["replica"])


THREE = "host,role,region\n127.4.0.1,core ingress,east\n127.4.0.2,core,east\n127.4.0.3,core ingress,west\n"
PATH = "from,to,rtt_ms\neast,west,70\n"


def test_check_names_the_region_whose_loss_would_stop_saving(listed, tmp_path):
    listed(THREE, PATH)
    complaints = run("check", "--cluster", tmp_path / "site/cluster.toml").stderr
    assert "losing the region east would stop saving" in complaints and "west" not in complaints


def test_a_list_from_a_spreadsheet_gives_the_same_cluster(listed):
    saved = '\ufeffHost,Role,Region,\r\n,,,\r\n"127.4.0.1","Core, Ingress", East ,\r\n127.4.0.2,core,east\r\n'
    cluster = listed(saved + "127.4.0.3,core ingress,WEST,\r\n\r\n", PATH.replace(",", ";"))
    assert [(host_of(it), it["region"]) for it in cluster["replica"]] == [("127.4.0.1", "east"), ("127.4.0.3", "west")]


@pytest.mark.parametrize(
    "hosts_text, paths_text, complaint",
    [
        ("Our hosts\n" + THREE, PATH, "The first row must name the columns"),
        (THREE.replace("region", "regoin"), PATH, 'line 1: the column "regoin"'),
        (THREE.replace("core,", "hub,"), PATH, 'line 3: the role "hub"'),
        (THREE + "127.4.0.1,,east", PATH, "line 5: 127.4.0.1 is listed twice"),
        (THREE + "127.4.0.9", PATH, "line 5: every host must have a region"),
        (THREE, "", 'no path leads to the region "west"'),
        (THREE, PATH.replace("west", "wets"), '"wets", which is no host'),
        (THREE, PATH.replace("70", '"70,5"'), "line 2: rtt_ms must be a number"),
    ],
    ids=range(8),
)
def test_a_wrong_list_is_refused_with_its_cause(listed, hosts_text, paths_text, complaint):
    assert complaint in listed(hosts_text, paths_text, status=1)
