"""A folder and processes that end with the case, in a network namespace of its own. Needs root."""
import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

from cluster import OPENER, program


def until(check, seconds: float):
    """The first true result of check(), or its last."""
    deadline = time.monotonic() + seconds
    while not (value := check()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


def need(condition, reason: str) -> None:
    if not condition:
        sys.exit(" ".join(reason.split()))


class Lab:
    """Make it first: it starts the case again inside the namespace."""

    def __init__(self) -> None:
        if "OWN_NETWORK" not in os.environ:
            os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.program, self.children = program(), []
        self.root = Path(tempfile.mkdtemp())
        self.file = self.root / "cluster/cluster.toml"
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("rig: stopped before a verdict"))

    def close(self) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for child in reversed(self.children):
            child.terminate()
            try:
                child.wait(10)
            except subprocess.TimeoutExpired:
                child.kill()
        shutil.rmtree(self.root, ignore_errors=True)

    def spawn(self, name: str, argv: list, **more) -> subprocess.Popen:
        with (self.root / f"{name}.log").open("a") as log:
            self.children.append(subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, cwd=self.root, **more))
        return self.children[-1]

    def log(self, name: str) -> list[str]:
        path = self.root / f"{name}.log"
        return path.read_text().splitlines() if path.exists() else []

    def up(self, prefixes: list[str], rules: str) -> None:
        """A cluster of one replica. Paths in the rules are relative to the folder."""
        (self.root / "prefixes.txt").write_text("\n".join(prefixes) + "\n")
        (self.root / "rules.toml").write_text("version = 1\n" + rules)
        up = self.spawn(
            "up",
            [
                self.program,
                "up",
                "--dir",
                "cluster",
                "--replicas",
                1,
                "--prefixes",
                "prefixes.txt",
                "--rules",
                self.root / "rules.toml",
            ],
        )
        until(lambda: "ready" in self.log("up") or up.poll() is not None, 40)
        need("ready" in self.log("up"), f"rig: up never became ready: {self.log('up')[-1:]}")
        self.replica = next(
            node for node in json.loads((self.root / "cluster/nodes.json").read_text()) if node["role"] == "replica"
        )

    def get(self, name: str, replica: int = 0) -> dict:
        """A replica's answer, or nothing."""
        address = tomllib.loads(self.file.read_text())["replica"][replica]["http"]
        token = (self.file.parent / "api-token").read_text().strip()
        try:
            with OPENER.open(
                urllib.request.Request(f"http://{address}/v1/{name}", None, {"Authorization": f"Bearer {token}"}),
                timeout=4,
            ) as reply:
                return json.load(reply)
        except OSError:
            return {}

    def problems(self) -> str:
        return json.dumps(self.get("status").get("problems", []))

    def run(self, *words: str) -> subprocess.CompletedProcess:
        """Its stdout has the errors too."""
        return subprocess.run(
            [self.program, *words, "--cluster", self.file],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=30,
        )
