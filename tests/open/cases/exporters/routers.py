"""A small cluster, and routers whose every packet has a prefix of its own, so that lost and doubled packets both
show."""
import signal
import socket
import struct
import subprocess
import threading
import time

from inputs_site import Site, Stream, give_up, udp, until, verdict

PACKETS = 8000
VICTIM = "192.0.2.7"
AGENT, S1, S2 = "10.255.0.1", "127.0.1.1", "127.0.1.2"


def address(n: int) -> str:
    return f"10.{n >> 8}.{n & 255}.0"


def listeners(replicas, kind: str = "sflow") -> str:
    port, more = (6343, "") if kind == "sflow" else (4739, "sampling = 1\n")
    return "".join(f'[[input]]\nreplicas = [{i}]\n{kind} = "127.0.0.{21 + i}:{port}"\n{more}' for i in replicas)


class Cluster(Site):
    """Replica i is called in<i>, and is on 127.0.0.(21+i). `causes` has every cause that a replica has reported."""

    def __init__(self) -> None:
        super().__init__()
        self.sent, self.causes, self.lock = 0, [], threading.Lock()

    def begin(
        self,
        replicas: int = 2,
        kind: str = "sflow",
        inputs: str | None = None,
        rules: str = "[detect]\npps = 100000",
        network: str = "127.0.0.",
    ):
        self.init(
            [f"{address(n)}/24" for n in range(PACKETS)] + ["192.0.2.0/24"],
            rules,
            listeners(range(replicas), kind) if inputs is None else inputs,
            replicas,
        )
        self.edit('address = "127.0.0.', f'address = "{network}')
        self.start()
        for i in range(replicas):
            threading.Thread(target=self._watch, args=(i,), daemon=True).start()
        return self

    def spawn(self, role: str, i: int, before: tuple = ()) -> None:
        """Each replica runs in a group of its own, by which cut() knows its sockets."""
        with (self.root / f"{role}{i}.log").open("a") as log:
            self.nodes[role, i] = subprocess.Popen(
                [self.program, role, "--cluster", self.file, "--id", str(i)],
                stdout=log,
                stderr=log,
                group=61000 + i if role == "replica" else None,
            )

    def _watch(self, i: int) -> None:
        while True:
            try:
                for cause in self.get("status", i).get("detection", {}).get("causes", []):
                    self.causes.append((time.monotonic(), i, cause["cause"] if isinstance(cause, dict) else cause))
            except Exception:  # The cluster file is being replaced, or the replica is ending.
                pass
            time.sleep(0.2)

    def reported(self, since: float = 0) -> list[str]:
        """The causes that concern inputs. Lateness comes with any busy host, and tells of no loss."""
        return sorted(
            {
                f"{cause} at in{i}"
                for at, i, cause in self.causes
                if at >= since and cause.startswith(("sflow", "ipfix", "input")) and not cause.endswith("_late")
            }
        )

    def next_address(self) -> str:
        with self.lock:
            self.sent += 1
            return address(self.sent - 1)

    def end(self, role: str, i: int, how: int = signal.SIGTERM) -> int:
        node = self.nodes.pop((role, i))
        node.send_signal(how)
        return node.wait(40)

    def restart(self, i: int) -> None:
        self.spawn("replica", i)
        if not until(lambda: self.ready(i), 30, 0.05):
            give_up(f"replica {i} did not come back")

    def must(self, *words) -> str:
        done = self.run(*words)
        if done.returncode:
            give_up(f"{words[0]}: {done.stdout}")
        return done.stdout

    def edit(self, old: str, new: str) -> None:
        if old not in self.file.read_text():
            give_up(f"the cluster file lacks {old}")
        self.file.write_text(self.file.read_text().replace(old, new))

    def folder(self, role: str, i: int):
        return self.root / "data" / f"{role}-{i}"

    def owners(self, i: int) -> list:
        return [one["owner"] for one in self.get("status", i).get("exporters", [])]

    def owned_by(self, i: int) -> None:
        if not until(lambda: i in self.owners(i), 15):
            give_up(f"replica {i} did not become the owner")

    def cut(self, i: int) -> None:
        """Cuts a replica off from all other nodes and commands. Routers still reach it."""
        rules = (
            f"table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid {61000 + i} meta mark set"
            f" 7; }}\nchain in {{ type filter hook input priority 0; meta mark 7 drop; ip daddr 127.0.0.{21 + i} th"
            " dport 7400-7499 drop; }\n}\n"
        )
        if subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode:
            give_up("nft failed")

    def heal(self) -> None:
        subprocess.run(["nft", "flush", "ruleset"], check=True)

    def counts(self, replica: int, first: int = 0) -> list[int]:
        """How often each packet from `first` on is in the totals, once they stand still."""

        def read():
            found = []
            for at in range(first, self.sent, 100):
                query = "&".join(f"prefix={address(n)}/24" for n in range(at, min(at + 100, self.sent)))
                found += [one["packets"] for one in self.get(f"totals?{query}", replica).get("totals", [])]
            return found

        last = None
        for _ in range(20):
            time.sleep(1.5)
            last, before = read(), last
            if last == before and len(last) == self.sent - first > 0:
                return last
        give_up("the totals could not be read")

    def judge(
        self, replica: int = 1, first: int = 0, since: float = 0, may_lose: bool = False, may_report: bool = False
    ):
        """`may_lose` allows any loss, and `may_report` one that a replica has reported since `since`."""
        counts = self.counts(replica, first)
        lost, twice, reported = counts.count(0), sum(n > 1 for n in counts), self.reported(since)
        is_excused = may_lose or (may_report and reported)
        verdict(
            bool(twice or (lost and not is_excused)),
            (
                f"expected each of {len(counts)} packets {'at most ' * may_lose}once; {lost} are in no total, and"
                f" {twice} count twice; reported: {', '.join(reported) or 'nothing'}"
            ),
        )


class Router:
    """Sends each datagram to all of `to`, which lists pairs of a source address and a replica."""

    PORT = 6343

    def __init__(self, cluster: Cluster, to: list, uptime: float = 100_000, agent: str = AGENT, part: int = 0) -> None:
        self.cluster, self.to, self.agent, self.part = cluster, to, agent, part
        self.sockets, self.tick_ms, self.ports = {}, 1, (part + 1, part + 1, 99)
        self.boot(uptime)

    def boot(self, uptime: float = 0) -> None:
        self.born, self.number = time.monotonic() - uptime, 0

    def datagram(self, destination: str, rate: int = 1) -> bytes:
        """sFlow with one sample. `ports` has its source, input and output."""
        self.number += 1
        frame, (source, arrival, departure) = udp(destination, 98), self.ports
        record = struct.pack(">4I", 1, len(frame) + 4, 4, len(frame)) + frame
        sample = (
            struct.pack(">10I", self.number, source, rate, self.number * rate, 0, arrival, departure, 1, 1, len(record))
            + record
        )
        uptime = int((time.monotonic() - self.born) * 1000) // self.tick_ms * self.tick_ms % 2**32
        return (
            struct.pack(
                ">2I4s6I", 5, 1, socket.inet_aton(self.agent), self.part, self.number, uptime, 1, 1, len(sample)
            )
            + sample
        )

    def deliver(self, data: bytes, source: str, replica: int, port: int = 0) -> None:
        if source not in self.sockets:
            self.sockets[source] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            self.sockets[source].bind((source, 0))
        self.sockets[source].sendto(data, (f"127.0.0.{21 + replica}", port or self.PORT))

    def send(self, destination: str = "", *more) -> bytes:
        data = self.datagram(destination or self.cluster.next_address(), *more)
        for way in self.to:
            self.deliver(data, *way)
        return data

    def start(self, per_second: float = 50, *packet):
        self.stream = Stream(lambda: self.send(*packet), per_second)
        return self

    def stop(self) -> None:
        self.stream.per_second = 0
        time.sleep(0.05)


class FlowRouter(Router):
    """The same with IPFIX. Its clock is `skew` seconds ahead."""

    PORT, skew, sends_template = 4739, 0, True

    def datagram(self, destination: str, packets: int = 1, seconds: float = 0.01) -> bytes:
        now = time.time() + self.skew
        sets = struct.pack(">14H", 2, 28, 256, 5, 12, 4, 1, 8, 2, 8, 152, 8, 153, 8) * self.sends_template
        sets += struct.pack(
            ">2H4s4Q",
            256,
            40,
            socket.inet_aton(destination),
            98 * packets,
            packets,
            int((now - seconds) * 1000),
            int(now * 1000),
        )
        self.number += 1
        return struct.pack(">2H3I", 10, 16 + len(sets), int(now), self.number - 1, self.part) + sets
