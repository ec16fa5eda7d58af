"""Cuts, a tap on loopback, a delay line, exact traffic from capture files, and a watcher of status."""
import subprocess
import threading

from nodes import sh


class Net:
    """Overlapping silent cuts and losses, by nft."""

    def __init__(self):
        sh("nft add table ip t; nft add chain ip t i '{ type filter hook input priority 0; }'")
        self.rules, self.lock = {}, threading.Lock()

    def set(self, name, rules):
        with self.lock:
            self.rules[name] = rules
            text = "flush chain ip t i\n" + "".join(
                f"add rule ip t i {r} drop\n" for rs in self.rules.values() for r in rs
            )
            subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
