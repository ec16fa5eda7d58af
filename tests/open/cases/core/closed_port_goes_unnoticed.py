"""Promise: two witnesses outlive the third in 3 s if its port is closed, and either may then restart.

Trigger: witness 2 has a host of its own, with Linux's usual limit on ICMP. It dies, and witness 0 restarts 7 s later.
Result: nothing is saved any more, since the probe of the closed port was never answered.
With --control that host has no limit on ICMP.
"""

import http.client
import ssl
import subprocess

from nodes import BIN, Cluster, P, isolated, sh, sleep, until
from saving_steps import CONTROL, TERM, verdict

HERE, THERE = "192.0.2.1", "192.0.2.2"


class TwoHosts(Cluster):
    def __init__(self, root):
        self.root, self.binary, self.procs, self.runs, self.file = root, BIN, {}, {}, root / "c/cluster.toml"
        (root / "p.txt").write_text(P(1))
        sh(
            f"{BIN} init --dir {root}/c --prefixes {root}/p.txt --data-dir {root}/d --switches {HERE},{HERE} "
            f"--witnesses {HERE},{HERE},{THERE} --replicas {HERE},{HERE} >/dev/null 2>&1"
        )
        self.token = (root / "c/api-token").read_text().strip()
        self.load()

    def saves(self):
        trust = ssl.create_default_context(cafile=self.root / "c/ca.pem")
        link = http.client.HTTPSConnection(self.conf["replica"][0]["http"], timeout=4, context=trust)
        body = f'{{"counts": [{{"prefix": "{P(1)}", "bytes": 1, "packets": 1}}]}}'
        try:
            link.request("POST", "/v1/publish", body, {"Authorization": f"Bearer {self.token}"})
            return link.getresponse().status == 200
        except OSError:
            return False


def main(root):
    host = subprocess.Popen(["unshare", "--net", "sleep", "300"])
    Cluster.children.append(host)
    sleep(0.3)
    there = f"nsenter --net -t {host.pid}"
    sh(f"ip link add near0 type veth peer name far0 netns {host.pid}; ip addr add {HERE}/24 dev near0")
    sh(f"{there} ip addr add {THERE}/24 dev far0; {there} ip link set lo up")
    for where, name, own, other, address in ("", "near0", 1, 2, THERE), (there, "far0", 2, 1, HERE):
        sh(f"{where} ip link set {name} address 02:00:00:00:00:0{own} addrgenmode none; {where} ip link set {name} up")
        sh(f"{where} ip neigh add {address} lladdr 02:00:00:00:00:0{other} dev {name}")
    if CONTROL:
        sh(f"{there} sysctl -qw net.ipv4.icmp_ratemask=0")
    c = TwoHosts(root)
    for node in c.nodes():
        c.start(node, before=there.split() * (node == ("witness", 2)))
    assert "identity" in c.conf or until(lambda: c.cli("found")[0] == 0, 20), "the cluster was not founded"
    assert until(lambda: c.cli("status")[0] == 0 and c.saves(), 20), "the cluster does not start"
    c.kill(("witness", 2))
    sleep(7)
    c.kill(("witness", 0), sig=TERM)
    c.start(("witness", 0))
    saves = until(c.saves, 15)
    return verdict(not saves, f"expected a saved publish within 15 s of the restart, got {int(saves)}")


isolated(main)
