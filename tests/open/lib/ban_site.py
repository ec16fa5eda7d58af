"""What the scripts in this folder share: four ingresses, three actors, ExaBGP and a GoBGP router, from ../../lib."""
import datetime
import json
import socket
import struct
import time

import actions_rig
import nodes
from actions_rig import replica
from nodes import now, sleep
from traffic import ETHERNET, NTP, packet

LIMIT = "[detect]\npps = 1000\n"
ROUTES = '[actions.exabgp]\npipe = "commands"\n'
DISCARD, SCRUBBER = "192.0.2.1", "192.0.2.9"
SCRUB = (
    f'[[response]]\nname = "scrub"\nannounce_length_v4 = 24\nnext_hop_v4 = "{SCRUBBER}"\ncommunities = ["65001:777"]\n'
)


def until(test, seconds):
    return nodes.until(lambda: test() or sleep(0.2), seconds)


def group(name, *prefixes, **keys):
    return f'[[group]]\nname = "{name}"\nprefixes = {json.dumps(prefixes)}\n' + "".join(
        f"{k} = {json.dumps(v)}\n" for k, v in keys.items()
    )


def frame6(to, size=468):
    """UDP from port 123."""
    addresses = socket.inet_pton(socket.AF_INET6, "2001:db8:ffff::9") + socket.inet_pton(socket.AF_INET6, to)
    udp = struct.pack("!4H", 123, 4444, size - 40, 0).ljust(size - 40, b"\0")
    return ETHERNET[:12] + b"\x86\xdd" + struct.pack("!IHBB", 6 << 28, size - 40, 17, 64) + addresses + udp


def seconds_until(text):
    return datetime.datetime.fromisoformat(text).timestamp() - time.time()


class Site(actions_rig.Site):
    """Tracks 10.0.0.0/24 to 10.0.15.0/24, 2001:db8::/48, and `more_prefixes`."""

    def __init__(self, root, rules, speakers=(0,), more_prefixes=(), **more):
        listed, real = [nodes.P(i) for i in range(16)] + list(more_prefixes), nodes.P
        nodes.P = listed.__getitem__
        super().__init__(root, rules, speakers=speakers, prefixes=len(listed), switches=1, **more)
        nodes.P = real

    def must(self, *words):
        code, text = self.cli(*words)
        assert code == 0, f"{words}: {text}"
        return text

    def apply(self, rules):
        self.rules(rules, hosts=[])
        return self.must("apply")

    def order(self, verb, prefix, **more):
        return self.call(replica(3), "/v1/" + verb, {"prefix": prefix, **more}, timeout=20)

    def listing(self):
        answers = []
        assert until(
            lambda: answers.append(self.call(replica(3), "/v1/bans", timeout=10)) or answers[-1][0] == 200, 10
        ), answers[-1]
        return answers[-1][1]

    def ban_of(self, prefix, kind="bans"):
        return next((ban for ban in self.listing()[kind] if ban["prefix"] == prefix), None)

    def hops(self, table="ipv4"):
        """The router's routes, each with its next hop."""
        held = self.gobgp("global", "rib", "-a", table) or {}
        return {
            prefix: next(a["nexthop"] for a in paths[0]["attrs"] if "nexthop" in a) for prefix, paths in held.items()
        }

    def filters(self):
        return self.routes("ipv4-flowspec", "ipv6-flowspec")

    def burst(self, to, pps, seconds, **more):
        sender = self.flood(to, pps, **more)
        sleep(seconds)
        sender.kill()

    def restart(self, *ids, sig=15):
        """One replica after the other."""
        for i in ids:
            self.kill(replica(i), sig=sig)
            self.start(replica(i))
            assert self.ready(replica(i), seconds=20), f"replica {i} did not come back"
            sleep(1)

    def send(self, to, pps, count):
        """Exactly so many NTP packets, through replica 3."""
        frame, start = ETHERNET + packet(to, **NTP), now()
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as tap:
            tap.bind(("tap3", 0))
            for i in range(count):
                if (wait := start + i / pps - now()) > 0:
                    sleep(wait)
                tap.send(frame)


class FlowSite(Site):
    """Replica 3 also takes NetFlow 5."""

    def __init__(self, root, rules, **more):
        super().__init__(root, rules, **more)
        with self.file.open("a") as file:
            file.write('\n[[input]]\nreplicas = [3]\nipfix = "127.0.0.1:4739"\n[[exporter]]\nfrom = "127.0.0.1"\n')
            file.write('sends = "flows"\nborder_ports = "all"\nsampling = 1\ntimeout_ms = 60000\n')
            file.write("trust_flow_starts = true\n")
        self.rules(rules)
        self.exporter, self.booted, self.sequence = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), now() - 1000, 0

    def export(self, *flows):
        """Each flow is an address, its packets, and for how many seconds until now they came."""
        uptime, wall = int((now() - self.booted) * 1000), time.time()
        head = struct.pack(
            "!HHIIIIBBH", 5, len(flows), uptime, int(wall), int(wall % 1 * 1e9), self.sequence, 0, 0, 0x4001
        )
        records = (
            struct.pack(
                "!I4s4xHHIIIIHHxBB9x",
                0x64400001,
                socket.inet_aton(to),
                1,
                2,
                packets,
                468 * packets,
                uptime - int(1000 * seconds),
                uptime,
                123,
                4444,
                0,
                17,
            )
            for to, packets, seconds in flows
        )
        self.exporter.sendto(head + b"".join(records), ("127.0.0.1", 4739))
        self.sequence += len(flows)

    def idle(self, seconds):
        """Only a small flow each second."""
        for _ in range(seconds):
            self.export(("10.0.9.1", 5, 0.5))
            sleep(1)
