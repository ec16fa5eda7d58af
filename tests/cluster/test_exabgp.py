"""What a real GoBGP router holds, behind real ExaBGP."""

import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bgp import FLOWSPEC, UNICAST, Exabgp, Router
from harness import eventually
from packets import ACK, SYN, stream, tcp, udp, write_pcap
from test_rules import rules

WIDE, V6 = "198.18.0.0/16", "2001:db8::/32"
HOST, OTHER, HOST_V6 = "198.18.7.7/32", "198.18.7.8/32", "2001:db8::7/128"
ECE_CWR = 0xC0


@pytest.fixture
def started():
    programs = []

    def start(program):
        programs.append(program)
        program.start()
        return program

    yield start
    for program in programs:
        program.kill()


@pytest.fixture
def router(started, tmp_path):
    return started(Router(tmp_path / "router"))


@pytest.fixture
def exabgp(started, router, tmp_path):
    return started(Exabgp(tmp_path / "exabgp", router))


def announcing(pipe, more="", actions=""):
    return rules(f'[actions]\nlinger_ms = 500\n{actions}\n[actions.exabgp]\npipe = "{pipe}"\n{more}')


def await_session(replica, up=True):
    eventually(lambda: replica.metric("actions_exabgp_up" if up else "actions_exabgp_down"))


def listed(replica):
    return {ban["prefix"]: ban["blackholed"] for ban in replica.get("/v1/bans")["bans"]}


def problems(replica):
    return " ".join(replica.get("/v1/status")["problems"])


def test_a_blackhole_returns_after_a_restart_of_exabgp_or_its_peer(router, exabgp, up, tmp_path):
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: udp("198.18.7.7", 123, source=i), 4000, 0, 60))
    cluster = up("--pcap", capture, prefixes=[WIDE, V6], rules=announcing(exabgp.pipe))
    actor = cluster.replicas[0]
    cluster.run("ban", HOST_V6)
    eventually(router.has, HOST, HOST_V6)
    assert {"type": 8, "communities": [65535 << 16 | 666]} in router.routes()[HOST][0]["attrs"]

    exabgp.kill()
    await_session(actor, up=False)
    eventually(lambda: listed(actor) == {HOST: False, HOST_V6: False})
    eventually(lambda: "every actor's ExaBGP is down" in problems(actor))
    assert (actor.metric("actions_exabgp_wanted"), actor.metric("actions_exabgp_up")) == (1, 0)
    eventually(router.has)
    exabgp.start()
    eventually(router.has, HOST, HOST_V6)

    router.kill()
    eventually(lambda: "has a BGP session up" in cluster.run("status").stdout)
    cluster.run("unban", HOST_V6)
    router.start()
    eventually(router.has, HOST)


def test_a_route_that_nobody_renews_is_withdrawn_even_by_a_new_bridge(router, exabgp, up):
    cluster = up(prefixes=[WIDE], rules=announcing(exabgp.pipe, actions="actors = [1]"))
    actor = cluster.replicas[1]
    cluster.run("ban", HOST)
    for kills_bridge in (False, True):
        eventually(router.has, HOST)
        actor.stop()
        if kills_bridge:
            os.kill(exabgp.bridges()[0], signal.SIGKILL)
        eventually(router.has)
        assert router.is_in_session()
        actor.start()


def test_routes_follow_each_change_of_the_rules(router, exabgp, up, tmp_path):
    cluster = up(replicas=4, prefixes=[WIDE, HOST], rules=announcing(exabgp.pipe))
    first, *_, last = cluster.replicas
    cluster.run("ban", HOST)
    eventually(router.has, HOST)

    def reload(text):
        (tmp_path / "rules.toml").write_text(text)
        cluster.run("reload")

    reload(announcing(exabgp.pipe, 'next_hop_v4 = "192.0.2.99"', "actors = [3]"))
    eventually(lambda: {"type": 3, "nexthop": "192.0.2.99"} in router.routes()[HOST][0]["attrs"])
    eventually(lambda: last.metric("actions_in_force") == 1 and not (first.data_dir / "bans").exists())
    reload(rules())
    eventually(router.has)
    assert listed(first) == {}

    (tmp_path / "rules.toml").write_text(announcing(exabgp.pipe, actions="actors = [2]"))
    for replica in cluster.replicas:
        replica.restart()
    eventually(router.has, HOST)
    reload(announcing(exabgp.pipe, actions="actors = [2]").replace("[actions]", f'allow = ["{HOST}"]\n[actions]'))
    eventually(router.has)
    eventually(lambda: f"the ban of {HOST} was lifted, as it overlaps" in cluster.run("status").stdout)


def test_only_what_the_router_can_have_is_listed_as_blackholed(router, exabgp, up):
    router.kill()
    router.configure(UNICAST[:1])
    router.start()
    cluster = up(prefixes=[WIDE, V6], rules=announcing(exabgp.pipe, "max_announcements = 2"))
    actor = cluster.replicas[0]
    for host in (HOST, HOST_V6, OTHER):
        cluster.run("ban", host)
    eventually(router.has, HOST)
    eventually(lambda: listed(actor) == {HOST: True, HOST_V6: False, OTHER: False})
    eventually(lambda: "no BGP session has the family ipv6 unicast" in problems(actor))
    assert f"first that for {OTHER}" in problems(actor)
    eventually(lambda: actor.metric("actions_routes_missing") == 2)
    cluster.run("unban", HOST_V6)
    eventually(router.has, HOST, OTHER)
    eventually(lambda: "Actions" not in problems(actor))


def test_every_one_of_over_a_thousand_orders_is_answered_truly(router, exabgp, up):
    hosts = [f"198.18.{i // 250}.{i % 250}/32" for i in range(600)]
    replica = up(prefixes=[WIDE], rules=announcing(exabgp.pipe, "max_announcements = 1000")).replicas[1]
    await_session(replica)
    for verb, expected in (("ban", hosts), ("unban", [])):
        with ThreadPoolExecutor(32) as pool:
            answers = pool.map(lambda host: replica.call(f"/v1/{verb}", json.dumps({"prefix": host})), hosts)
            assert {status for status, _ in answers} == {200}
        eventually(router.has, *expected)
        eventually(lambda: listed(replica) == dict.fromkeys(expected, True))


def test_flowspec_drops_only_the_kind_that_dominates(router, exabgp, up, tmp_path):
    floods = {
        "198.18.1.1": lambda i: udp("198.18.1.1", 123),
        "198.18.2.1": lambda i: tcp("198.18.2.1", 1024 + i % 60_000, SYN),
        "198.18.3.1": lambda i: udp("198.18.3.1", 53, fragment=100),
        "198.18.4.1": lambda i: tcp("198.18.4.1", 1024 + i % 60_000, SYN | ECE_CWR),
        "198.18.5.1": lambda i: udp("198.18.5.1", 123),
        "2001:db8:1::1": lambda i: tcp("2001:db8:1::1", 80, SYN | ACK),
        "2001:db8:2::1": lambda i: udp("2001:db8:2::1", 53, fragment=100),
    }
    capture = write_pcap(tmp_path / "in.pcap", sum((stream(make, 4000, 0, 10) for make in floods.values()), []))
    prefixes = [address[:-1] + ("0/24" if "." in address else "/48") for address in floods]
    group = '[[group]]\nname = "plain"\nprefixes = ["198.18.5.0/24"]\npps = 2000\nflowspec = false\n'
    cluster = up("--pcap", capture, prefixes=prefixes, rules=announcing(exabgp.pipe, f"flowspec = true\n{group}"))
    eventually(router.has, "198.18.5.1/32")
    flags = "[tcp-flags: ={}&!{}]"
    filters = (
        "[destination: 198.18.1.1/32][protocol: ==udp][source-port: ==123]",
        "[destination: 198.18.2.1/32][protocol: ==tcp][destination-port: ==80]" + flags.format("S", "FRPAUEC"),
        "[destination: 198.18.3.1/32][protocol: ==udp][fragment: is-fragment first-fragment]",
        "[destination: 198.18.4.1/32][protocol: ==tcp][destination-port: ==80]" + flags.format("SEC", "FRPAU"),
        "[destination: 2001:db8:1::1/128/0][protocol: ==tcp][source-port: ==80]" + flags.format("SA", "FRPUEC"),
        "[destination: 2001:db8:2::1/128/0][protocol: ==udp][fragment: is-fragment first-fragment]",
    )
    eventually(lambda: router.has(*filters, families=FLOWSPEC))
    eventually(lambda: sum(len(ban["filters"]) for ban in cluster.replicas[2].get("/v1/bans")["bans"]) == len(filters))
    eventually(lambda: router.has() and router.has(families=FLOWSPEC))


class Havoc:
    """Replicas 0 and 1 share one ExaBGP, as if on one host, and replicas 2 and 3 another."""

    def __init__(self, seed, cluster, router, speakers, rules_file):
        self.random, self.cluster, self.router, self.speakers = random.Random(seed), cluster, router, speakers
        self.rules_file, self.actors, self.announces, self.banned = rules_file, [0, 1, 2], True, set()
        for replica in cluster.replicas:
            replica.argv = ["env", "-C", speakers[replica.id // 2].folder, *replica.argv]
            replica.restart()

    @staticmethod
    def rules(actors, announces=True):
        actions = f'actors = {actors}\njson_lines = "/dev/null"'
        return announcing("/proc/self/cwd/commands", actions=actions) if announces else rules(f"[actions]\n{actions}")

    def running(self, ids=range(4)):
        return [self.cluster.replicas[i] for i in ids if not self.cluster.replicas[i].gone()]

    def order(self):
        host = self.random.choice([HOST, OTHER, HOST_V6, "198.18.9.0/24"])
        if actors := self.running(self.actors):
            # The ban may be known only to actors that are down.
            actors[0].call("/v1/ban", json.dumps({"prefix": host}))
            if host in self.banned:
                status, answer = actors[0].call("/v1/unban", json.dumps({"prefix": host}))
                down = [f"replica {id}" for id in self.actors if self.cluster.replicas[id].gone()]
                assert (status, answer.get("lacking", [])) == (504 if down else 200, down), answer
            self.banned ^= {host}
            assert (host in listed(actors[0])) == (host in self.banned)

    def switch_replica(self):
        replica = self.random.choice(self.cluster.replicas)
        if replica.gone():
            replica.start()
            eventually(replica.ready)
        else:
            replica.stop(self.random.choice([signal.SIGKILL, signal.SIGTERM]))

    def switch_speaker(self):
        speaker = self.random.choice(self.speakers)
        speaker.kill() if speaker.process else speaker.start()

    def kill_bridge(self):
        speaker = self.random.choice(self.speakers)
        for bridge in speaker.bridges() if speaker.process else []:
            os.kill(bridge, signal.SIGKILL)

    def reload_speaker(self):
        speaker = self.random.choice(self.speakers)
        if speaker.process and speaker.bridges():
            speaker.process.send_signal(signal.SIGUSR1)

    def restart_router(self):
        self.router.kill()
        self.router.start()

    def reconfigure(self):
        self.actors, self.announces = (
            self.random.sample(range(4), self.random.randint(1, 3)),
            self.random.random() > 0.2,
        )
        self.rules_file.write_text(self.rules(self.actors, self.announces))
        for replica in self.running():
            assert replica.call("/v1/reload", "")[0] == 200

    def strike(self):
        faults = [self.switch_replica, self.switch_speaker, self.kill_bridge, self.reload_speaker, self.restart_router]
        event = self.random.choice([*faults, self.switch_replica, self.reconfigure, self.order, self.order])
        print(event.__name__)
        event()

    def is_right(self):
        """The router holds every ban if any actor can announce it, and otherwise none, and `bans` says which."""
        for speaker in self.speakers:
            # ExaBGP gives up on a process that dies too often, and systemd would start it again.
            if speaker.process and speaker.process.poll() is not None:
                speaker.start()
        actors = self.running(self.actors)
        can_announce = self.announces and any(self.speakers[actor.id // 2].process for actor in actors)
        said = [listed(actor) for actor in actors]
        assert all(bans == dict.fromkeys(said[0], can_announce) for bans in said)
        assert can_announce or not self.announces or all("ExaBGP is down" in problems(actor) for actor in actors)
        return self.router.has(*(said[0] if can_announce else []))


@pytest.mark.parametrize("seed", json.loads(os.environ.get("TALLYCAST_BGP_SEEDS", "[1]")))
def test_the_router_holds_what_bans_says_whatever_dies_or_is_reconfigured(router, exabgp, started, up, tmp_path, seed):
    speakers = [exabgp, started(Exabgp(tmp_path / "second", router, "127.0.0.2"))]
    cluster = up(replicas=4, prefixes=[WIDE, V6], rules=Havoc.rules([0, 1, 2]))
    havoc = Havoc(seed, cluster, router, speakers, tmp_path / "rules.toml")
    havoc.order()
    for _ in range(8):
        for _ in range(3):
            havoc.strike()
        struck = time.monotonic()
        eventually(havoc.is_right)
        print(f"right after {time.monotonic() - struck:.1f} s")
    for replica in cluster.replicas:
        if replica.gone():
            replica.start()
    eventually(lambda: all(set(listed(replica)) == havoc.banned for replica in cluster.replicas))
    eventually(havoc.is_right)
