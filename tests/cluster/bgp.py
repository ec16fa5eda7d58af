"""BGP for the tests, all on loopback: real GoBGP and FRR routers behind real ExaBGP, and a stand-in for it."""

import getpass
import json
import os
import re
import socket
import subprocess
import threading
from pathlib import Path

from harness import PROGRAM, ROOT, need

UNICAST, FLOWSPEC = ("ipv4-unicast", "ipv6-unicast"), ("ipv4-flowspec", "ipv6-flowspec")


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def from_manual(first_words):
    """The block of docs/responses.md that starts with these words."""
    blocks = re.findall(r"^```\w*\n(.*?)^```", (ROOT / "docs/responses.md").read_text(), re.S | re.M)
    return next(block for block in blocks if block.startswith(first_words))


class Program:
    def __init__(self, folder, *argv):
        self.folder, self.argv, self.process = folder, argv, None
        self.environment = {}

    def start(self):
        with open(self.folder / "log", "a") as log:
            environment = {**os.environ, **self.environment}
            self.process = subprocess.Popen(self.argv, cwd=self.folder, env=environment, stdout=log, stderr=log)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None


class Router(Program):
    """GoBGP with the manual's configuration, for speakers at 127.0.0.1 and 127.0.0.2."""

    def __init__(self, folder, address="127.0.0.1"):
        folder.mkdir()
        self.address, self.port, self.api = address, free_port(), free_port()
        super().__init__(folder, need("gobgpd"), "-f", "conf", "--pprof-disable", f"--api-hosts=127.0.0.1:{self.api}")
        self.configure(UNICAST + FLOWSPEC)

    def configure(self, families):
        head, neighbour = from_manual("[global.config]").split("[[neighbors]]")
        neighbour = re.sub(r'.*name = "(.*?)".*\n', lambda line: line[0] * (line[1] in families), neighbour)
        neighbours = [f"[[neighbors]]{neighbour.replace('198.51.100.2', f'127.0.0.{i}')}" for i in (1, 2)]
        listen = f'port = {self.port}\nlocal-address-list = ["{self.address}"]\n'
        (self.folder / "conf").write_text(head + listen + "".join(neighbours))

    def routes(self, families=UNICAST):
        ask = ["gobgp", "-u", "127.0.0.1", "-p", str(self.api), "-j", "global", "rib", "-a"]
        answers = [
            subprocess.run([*ask, it.removesuffix("-unicast")], capture_output=True, text=True) for it in families
        ]
        assert all(answer.returncode == 0 for answer in answers)
        return {route: paths for answer in answers for route, paths in json.loads(answer.stdout).items()}

    def has(self, *routes, families=UNICAST):
        assert set(self.routes(families)) == set(routes)
        return True

    def is_in_session(self):
        return "Establ" in subprocess.check_output(
            ["gobgp", "-u", "127.0.0.1", "-p", str(self.api), "neighbor"], text=True
        )


class Frr(Program):
    """FRR's BGP daemon by itself, so that it touches no kernel table."""

    def __init__(self, folder, address="127.0.0.4"):
        folder.mkdir()
        self.address, self.port = address, free_port()
        alone = ("--no_zebra", "--skip_runas", "--vty_port=0", "--vty_socket=.", "--pid_file=pid", "--log=stdout")
        listen = (f"--listenon={address}", f"--bgp_port={self.port}")
        super().__init__(folder, need("/usr/lib/frr/bgpd"), "-f", folder / "conf", *alone, *listen)
        peer = "neighbor 127.0.0.1"
        families = (f"address-family {it.replace('-', ' ')}\n{peer} activate\nexit\n" for it in UNICAST + FLOWSPEC)
        head = f"router bgp 65001\nbgp router-id 198.51.100.1\n{peer} remote-as 65001\n{peer} passive\n"
        (folder / "conf").write_text(head + "".join(families))

    def show(self, what):
        ask = ["vtysh", "--vty_socket", ".", "-d", "bgpd", "-c", f"show bgp {what}"]
        answer = subprocess.run(ask, cwd=self.folder, capture_output=True, text=True)
        assert answer.returncode == 0, answer.stderr
        return answer.stdout

    def routes(self):
        tables = (json.loads(self.show(f"{it.replace('-', ' ')} json")) for it in UNICAST)
        return {route: paths for table in tables for route, paths in table.get("routes", {}).items()}

    def has(self, *routes):
        assert set(self.routes()) == set(routes)
        return True

    def rules(self):
        """The text of each Flowspec rule."""
        text = "".join(self.show(f"{it.replace('-', ' ')} detail") for it in FLOWSPEC)
        return [" ".join(rule.split()) for rule in text.split("BGP flowspec entry")[1:]]

    def sessions_lost(self):
        return json.loads(self.show("neighbors json"))["127.0.0.1"]["connectionsDropped"]


class Exabgp(Program):
    """ExaBGP with the shipped unit's settings, on the file that the program writes."""

    def __init__(self, folder, router, address="127.0.0.1"):
        folder.mkdir()
        self.address, self.pipe, self.conf = address, folder / "commands", folder / "conf"
        super().__init__(folder, need("exabgp"), self.conf)
        unit = (ROOT / "packaging/tallycast-exabgp.service").read_text()
        self.environment = dict(re.findall(r"(exabgp_\w+)=(\w+)", unit), exabgp_daemon_user=getpass.getuser())
        os.mkfifo(self.pipe)
        self.conf.write_text(self.config(router))

    def config(self, router):
        options = ["--address", self.address, "--as", "65001", "--router", router.address]
        text = subprocess.check_output([PROGRAM, "exabgp-config", self.pipe, *options], text=True)
        return text.replace("peer-as", f"connect {router.port};\n  peer-as")

    def neighbour(self, router):
        return "neighbor " + self.config(router).split("neighbor ")[1]

    def bridges(self):
        pid = self.process.pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [int(child) for child in children]


class Speaker:
    """The real bridge, with a thread in the place of ExaBGP. It refuses the commands that contain `refused`."""

    SESSIONS = "Neighbor 192.0.2.9\n state ESTABLISHED\n" + "".join(
        f" {version} {kind}: enabled enabled disabled\n" for version in ("ipv4", "ipv6") for kind in ("unicast", "flow")
    )

    def __init__(self, path):
        os.mkfifo(path)
        self.path, self.refused = path, None
        self.start()

    def start(self):
        self.changes = []
        pipe = subprocess.PIPE
        self.bridge = subprocess.Popen([PROGRAM, "exabgp", self.path], stdin=pipe, stdout=pipe, bufsize=0)
        self.thread = threading.Thread(target=self.serve, daemon=True)
        self.thread.start()

    def serve(self):
        held = {}
        for line in map(bytes.decode, self.bridge.stdout):
            verb, _, route, *rest = line.split()
            answer = "done\n"
            route = " ".join(rest) if route == "route" else route
            if self.refused and self.refused in line:
                answer = "error\n"
            elif verb == "show":
                table = "".join(f"neighbor 192.0.2.9 {'- ' * 12}{it}" for it in held.values())
                answer = {"extensive": self.SESSIONS, "out": table, "none": "Peer AS\n"}.get(route, "") + answer
            else:
                if (verb == "announce") != (held.pop(route, None) is not None):
                    self.changes.append((verb, route))
                if verb == "announce":
                    held[route] = line
            try:
                self.bridge.stdin.write(answer.encode())
            except (BrokenPipeError, ValueError):
                return

    def close(self):
        self.bridge.stdin.close()
        assert self.bridge.wait() == 0
        self.thread.join()

    def restart(self):
        self.close()
        self.start()

    def commands(self):
        """The changes that a router would have seen."""
        return list(self.changes)
