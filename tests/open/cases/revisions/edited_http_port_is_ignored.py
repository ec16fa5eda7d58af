"""Promise: while the witnesses are down, an edit of the last applied folder takes effect at a restart (docs/apply.md).

Trigger: after a power cut, another program has the HTTP ports of two witnesses. The operator gives them other ones,
and copies the folder to the hosts. The control also adds a token.
Result: the edit is passed over, and both exit. `apply` cannot help, since it needs two witnesses.
"""
import subprocess
import sys
from site_rig import CONTROL, Site, edit, run, until, verdict

BLOCKED = ("witness@0", "witness@1")
HOLD = "import socket, time; s = socket.create_server(({!r}, {})); print(flush=True); time.sleep(170)"


def main(root):
    site = Site(root).found()
    site.must("apply")
    site.kill(*site.nodes())
    for node in BLOCKED:
        host, port = site.spec(node)["http"].split(":")
        words = [*site.enter(site.host_of(node)), sys.executable, "-c", HOLD.format(host, port)]
        assert subprocess.Popen(words, stdout=subprocess.PIPE).stdout.readline()
        edit(site.file, f'http = "{host}:{port}"', f'http = "{host}:7500"')
    if CONTROL:
        site.add_token("unrelated")
    site.push()
    site.start(*site.nodes())

    def dead():
        return [node for node in BLOCKED if site.procs[node].poll() is not None]

    if not until(lambda: len(dead()) == 2, 6):
        site.need_ready()
    return verdict(not dead(), "both to start on port 7500", f"{len(dead())} that exit: {site.log(BLOCKED[0], 1)}")


run(main)
