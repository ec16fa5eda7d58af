"""A cluster of four ingresses in namespaces of its own, with captured traffic, an ExaBGP for each actor, and a GoBGP
router."""
import json
import multiprocessing
import os
import shutil
import socket
import subprocess
import sys
import traceback

import nodes
from nodes import Cluster, now, sh, sleep, until
from traffic import ETHERNET, NTP, packet

CONTROL = "--control" in sys.argv
FAMILIES = ("ipv4-unicast", "ipv6-unicast", "ipv4-flowspec", "ipv6-flowspec")
EXABGP = """process tallycast {{
  run {program} exabgp {pipe};
  encoder text;
}}
neighbor 127.0.0.1 {{
  router-id 198.51.100.{host};
  local-address 127.0.0.{host};
  local-as 65001;
  peer-as 65001;
  family {{ ipv4 unicast; ipv6 unicast; ipv4 flow; ipv6 flow; }}
  api {{ processes [ tallycast ]; }}
}}
"""


def run(main):
    """main(folder) returns (whether the bug shows, a sentence)."""

    def judged(root):
        sh("mount -t tmpfs tmpfs /dev/shm")
        try:
            shows, sentence = main(root)
        except Exception as error:
            traceback.print_exc()
            print("NOT JUDGED:", repr(error))
            return 2
        print("BUG:" if shows else "OK:", sentence)
        return int(bool(shows))

    nodes.isolated(judged)


def replica(i):
    return "replica", i


class Site(Cluster):
    """Tracks 10.0.0.0/24 and the /24s after it, and 2001:db8::/48. Each replica has its own copy of the files."""

    def __init__(self, root, rules, speakers=(0, 1, 2), prefixes=64, replicas=4, **more):
        real = nodes.P
        nodes.P = lambda i: real(i) if i < prefixes else "2001:db8::/48"
        super().__init__(root, replicas=replicas, prefixes=prefixes + 1, **more)
        nodes.P = real
        self.count, self.speakers, self.exabgp, self.floods = replicas, speakers, {}, []
        for i in range(replicas):
            sh(f"ip link add tap{i} type veth peer name mirror{i}")
            for end in (f"tap{i}", f"mirror{i}"):
                sh(f"ip link set {end} addrgenmode none; ip link set {end} up")
            with self.file.open("a") as out:
                out.write(f'\n[[input]]\nreplicas = [{i}]\ninterface = "mirror{i}"\n')
        self.rules(rules)

    def rules(self, text, hosts=None):
        """Writes the rules, and copies the files to these replicas' hosts, by default to all."""
        (self.file.parent / "rules.toml").write_text("version = 1\n" + text)
        for i in range(self.count) if hosts is None else hosts:
            shutil.copytree(self.file.parent, self.host(i), dirs_exist_ok=True)

    def host(self, i):
        return self.root / f"host{i}"

    def start(self, *names, **more):
        for name in names:
            super().start(
                name,
                **{
                    "file": self.host(name[1]) / "cluster.toml" if name[0] == "replica" else None,
                    "before": ["setpriv", f"--regid={self.group(name)}", "--clear-groups"],
                    **more,
                },
            )

    def group(self, name):
        """Each node runs in a group of its own, by which the firewall knows its packets."""
        return 5000 + self.nodes().index(name)

    def block(self, senders, receivers, protocols="tcp, udp", percent=100):
        groups, ports = (
            ", ".join(str(of(name)) for name in names) for of, names in ((self.group, senders), (self.port, receivers))
        )
        some = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        # Marked on the way out and dropped on the way in, so that the sender sees no error.
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=f"""table ip faults {{
            chain out {{ type filter hook output priority 0;
                meta skgid {{ {groups} }} meta l4proto {{ {protocols} }} th dport {{ {ports} }} {some} meta mark set 7;
            }}
            chain in {{ type filter hook input priority 0; meta mark 7 drop; }}
        }}\n""",
        )

    def isolate(self, node, protocols="tcp, udp"):
        """Cuts it off from every other node. Clients and its router still reach it."""
        others = [name for name in self.nodes() if name != node]
        self.block([node], others, protocols)
        self.block(others, [node], protocols)

    def heal(self):
        super().heal()
        sh("nft flush ruleset")

    def spawn(self, name, argv, **more):
        with open(self.root / f"{name}.log", "a") as log:
            self.children.append(subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, cwd=self.root, **more))
        return self.children[-1]

    def script(self, name, body):
        path = self.root / name
        path.write_text(f"#!/bin/sh\ncd '{self.root}'\n{body}\n")
        path.chmod(0o755)
        return path

    def lines(self, name):
        path = self.root / name
        return path.read_text().splitlines() if path.exists() else []

    def start_router(self):
        (self.root / "router.toml").write_text(
            '[global.config]\nas = 65001\nrouter-id = "198.51.100.1"\nlocal-address-list = ["127.0.0.1"]\n'
            + "".join(
                f'[[neighbors]]\nconfig = {{ neighbor-address = "127.0.0.{10 + i}", peer-as = 65001 }}\n'
                "transport.config.passive-mode = true\n"
                + "".join(f'[[neighbors.afi-safis]]\nconfig.afi-safi-name = "{family}"\n' for family in FAMILIES)
                for i in self.speakers
            )
        )
        self.router = self.spawn(
            "router", ["gobgpd", "-f", "router.toml", "--pprof-disable", "--api-hosts=127.0.0.1:50051"]
        )
        assert until(lambda: len(self.gobgp("neighbor") or []) == len(self.speakers), 20), "gobgpd did not start"

    def configure_exabgp(self, i, pipe):
        (self.root / f"exabgp{i}.conf").write_text(EXABGP.format(program=self.binary, pipe=pipe, host=10 + i))

    def start_exabgp(self, i):
        pipe, conf = self.host(i) / "commands", self.root / f"exabgp{i}.conf"
        if not pipe.exists():
            os.mkfifo(pipe)
            self.configure_exabgp(i, pipe)
        self.exabgp[i] = self.spawn(
            f"exabgp{i}", ["exabgp", conf], env={**os.environ, "exabgp_daemon_user": "root", "exabgp_api_cli": "false"}
        )

    def sessions(self):
        return sum(one["state"].get("session_state") == 6 for one in self.gobgp("neighbor") or [])

    def up(self, seconds=30):
        if self.speakers:
            self.start_router()
            for i in self.speakers:
                self.start_exabgp(i)
        self.flood("10.0.0.1", 200)  # Keeps the inputs from looking silent.
        super().up(seconds)
        assert not self.speakers or until(lambda: self.sessions() == len(self.speakers), 40), "no BGP session"
        sleep(3.5)
        return self

    def gobgp(self, *words):
        answer = subprocess.run(["gobgp", "-u", "127.0.0.1", "-j", *words], capture_output=True, text=True)
        return None if answer.returncode else json.loads(answer.stdout or "null")

    def routes(self, *tables):
        """What the router holds."""
        return sorted(name for table in tables or ["ipv4"] for name in self.gobgp("global", "rib", "-a", table) or {})

    def bans(self, at=3):
        """None if there is no answer."""
        code, answer = self.call(replica(at), "/v1/bans")
        return [ban["prefix"] for ban in answer["bans"]] if code == 200 else None

    def problems(self):
        return [line for line in self.cli("status")[1].splitlines() if line.startswith("!")]

    def flood(self, to, pps, via=None, frames=None, catch_up=0.005, **kind):
        """Runs until the process that it returns is killed."""
        frames = frames or [ETHERNET + packet(to, **(kind or NTP)) for _ in range(509)]

        def send():
            taps = [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in via or range(self.count)]
            for tap, i in zip(taps, via or range(self.count)):
                tap.bind((f"tap{i}", 0))
            last, due, sent, end = now(), 0, 0, now() + 900
            while last < end:
                sleep(0.001)
                step, last = (
                    min(now() - last, catch_up),
                    now(),
                )  # After a stall, it makes up for at most that many seconds.
                due += step * pps
                while sent < due:
                    sent += 1
                    taps[sent % len(taps)].send(frames[sent % len(frames)])

        self.floods.append(multiprocessing.Process(target=send, daemon=True))
        self.floods[-1].start()
        return self.floods[-1]


ROUTES = '[actions.exabgp]\npipe = "commands"\n'
LIMIT = "[detect]\npps = 1000\n"
