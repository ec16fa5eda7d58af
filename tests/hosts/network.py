"""Hosts made of namespaces, on one bridge. The caller, which isolated.sh must have started, is their workstation."""

import os
import subprocess
import time
from pathlib import Path

WORKSTATION = "192.0.2.100"


def wait_for(condition, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.02)
    return result


def shell(script, prefix=()):
    subprocess.run([*prefix, "bash", "-euc", script], check=True)


class Host:
    def __init__(self, name, address, lan="lan"):
        self.name = name
        self.address = address
        holder = subprocess.Popen(["unshare", "--net", "--mount", "sleep", "infinity"])
        wait_for(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n", f"the namespaces of {name}")
        self.pid = holder.pid
        self.enter = ["nsenter", "--net", "--mount", f"--target={holder.pid}", f"--wdns={Path.cwd()}"]
        shell(f"ip link add name to-{holder.pid} master {lan} up type veth peer name eth0 netns {holder.pid}")
        self.run(f"ip link set lo up; ip address add {address}/24 dev eth0; ip link set eth0 up")

    def run(self, script):
        shell(script, self.enter)

    def hear_no_udp_from(self, hosts):
        """Replaces the last such rule. HTTP still passes, so the test can watch both sides of a partition."""
        rules = "".join(f"ip saddr {host.address} meta l4proto udp drop;" for host in hosts)
        self.run(f"nft 'flush ruleset; table ip cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}'")


def make_hosts(names):
    """The hosts get the addresses 192.0.2.1, 192.0.2.2 and so on."""
    assert os.getpid() == 1, "run this through isolated.sh"
    shell(f"ip link set lo up; ip link add name lan up type bridge; ip address add {WORKSTATION}/24 dev lan")
    return [Host(name, f"192.0.2.{number}") for number, name in enumerate(names, start=1)]
