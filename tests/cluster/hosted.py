"""A cluster as docs/deploy.md sets it up: an operator's folder, and a folder and an address for each host."""

import secrets
import shutil
import signal
import ssl
import subprocess
import tempfile
import tomllib
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import PROGRAM, Cluster, Node, eventually, need, run
from test_inputs import own_network  # noqa: F401

PREFIXES = [f"10.0.{third}.0/24" for third in range(64)]
# With two shards, these lie in the first and the second.
LOW, HIGH = PREFIXES[0], PREFIXES[-1]
ROLES = {"switch": "switches", "witness": "witnesses", "aggregator": "aggregators", "replica": "replicas"}


def address(host):
    return f"198.18.0.{host}"


class HostedNode(Node):
    def call(self, *arguments, **named):
        """A node that starts again in a handshake has closed the connection, which `eventually` allows for."""
        try:
            return super().call(*arguments, **named)
        except (ssl.SSLEOFError, ssl.SSLZeroReturnError) as error:
            raise ConnectionResetError from error


class Site:
    """Hosts are numbered from 1. All their addresses are on the test's own loopback interface."""

    await_totals = Cluster.await_totals

    def __init__(self, root, *options, hosts=3):
        self.root, self.dir, self.file = root, root / "desk", root / "desk/cluster.toml"
        self.hosts, self.nodes = [], []
        for host in range(1, hosts + 1):
            self.add_host(host)
        (root / "prefixes").write_text("\n".join(PREFIXES) + "\n")
        addresses = ",".join(map(address, self.hosts))
        run("init", "--dir", self.dir, "--prefixes", root / "prefixes", "--hosts", addresses, *options)
        self.file.write_text(self.file.read_text().replace("/var/lib/tallycast/", "data/"))
        self.token = (self.dir / "api-token").read_text().strip()
        self.push()
        self.list_nodes()

    def add_host(self, host):
        subprocess.run(["ip", "address", "add", f"{address(host)}/32", "dev", "lo"], check=True)
        self.home(host).mkdir()
        self.hosts.append(host)

    def home(self, host):
        return self.root / f"host-{host}"

    def push(self):
        for host in self.hosts:
            for file in self.dir.iterdir():
                if file.is_file() and file.name != "api-token":
                    Path(shutil.copy(file, self.home(host) / "part")).rename(self.home(host) / file.name)

    def list_nodes(self):
        """By the operator's cluster file. A node whose host and folder are as before stays the same object."""
        tables, known = tomllib.loads(self.file.read_text()), {node.data_dir: node for node in self.nodes}
        self.nodes = []
        for role, plural in ROLES.items():
            setattr(self, plural, [])
            for number, spec in enumerate(tables.get(role, [])):
                home = self.home(spec["address"].partition(":")[0].rpartition(".")[2])
                argv = [PROGRAM, role, "--cluster", str(home / "cluster.toml"), "--id", str(number)]
                entry = dict(role=role, id=number, pid=0, http=f"https://{spec['http']}", argv=argv)
                files = dict(data_dir=home / spec["data_dir"], log=self.root / f"{role}-{number}.log")
                getattr(self, plural).append(known.get(files["data_dir"]) or HostedNode({**entry, **files}, self.token))
            self.nodes += getattr(self, plural)

    def run(self, *arguments, status=None):
        return run(*arguments, "--cluster", self.file, status=status)

    def found(self):
        start(self.nodes)
        self.run("found")
        self.push()
        await_ready(self.nodes)

    def stop(self, number=signal.SIGTERM):
        for node in reversed(self.nodes):
            if node.process and not node.gone():
                node.stop(number)

    @staticmethod
    def port(node):
        return urlsplit(node.url).port

    @contextmanager
    def dropping(self, *matches):
        """Drops the packets that match, in the words of nftables."""
        rules = "".join(f"{match} drop;" for match in matches)
        name = f"cut{secrets.token_hex(4)}"
        table = f"table ip {name} {{ chain in {{ type filter hook input priority 0; {rules} }}; }}"
        subprocess.run([need("nft"), table], check=True)
        yield
        subprocess.run(["nft", f"delete table ip {name}"], check=True)

    def cut_off(self, node):
        return self.dropping(f"ip daddr {urlsplit(node.url).hostname} th dport {self.port(node)}")

    def rebuild(self, *arguments, status=None):
        """Gathers the witnesses' folders, runs the command, and copies what it has made to the hosts."""
        gathered = Path(tempfile.mkdtemp(dir=self.root))
        for witness in self.witnesses:
            shutil.copytree(witness.data_dir, gathered / witness.data_dir.name)
        result = self.run(*arguments, "--folders", gathered, status=status)
        if result.returncode == 0:
            self.push()
            self.list_nodes()
            for witness in self.witnesses:
                shutil.copytree(gathered / witness.data_dir.name, witness.data_dir)
        return result


def start(nodes):
    for node in nodes:
        node.start()


def await_ready(nodes):
    for node in nodes:
        eventually(node.ready)


def lose_folders(nodes):
    for node in nodes:
        node.stop()
    for node in nodes:
        shutil.rmtree(node.data_dir, ignore_errors=True)


def await_problem(nodes, words):
    for node in nodes:
        eventually(lambda: words in " ".join(node.get("/v1/status")["problems"]))


@pytest.fixture
def hosted(own_network, tmp_path):  # noqa: F811
    """Makes a Site, which runs unless `founded` is false."""
    sites = []

    def make(*options, founded=True, **named):
        sites.append(Site(tmp_path, *options, **named))
        if founded:
            sites[-1].found()
        return sites[-1]

    yield make
    for site in sites:
        site.stop(signal.SIGKILL)
    for log in tmp_path.glob("*.log"):
        assert "Sanitizer" not in log.read_text(), log.read_text()
