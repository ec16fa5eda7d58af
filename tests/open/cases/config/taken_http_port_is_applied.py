"""Promise: a change is refused whole if a running node could not take it, as when a port is in use (Y2).

Trigger: `apply` gives a running witness an `http` port on which another program of its host listens.
Result: the change is applied, and the witness cannot start after the restart that the command asks for.
"""
import subprocess
import sys
from site_rig import CONTROL, HOSTS, Site, edit, run, sleep, verdict


def main(root):
    site, node = Site(root).found(), "witness@2"
    site.must("apply")
    holder = f"import socket, time; s = socket.create_server(('', {8080 if CONTROL else 8443})); time.sleep(99)"
    subprocess.Popen([*site.enter("c"), sys.executable, "-c", holder])
    sleep(1)
    edit(site.file, f'http = "{site.spec(node)["http"]}"', f'http = "{HOSTS["c"]}:8443"')
    if site.cli("apply")[0] == 1:
        return verdict(True, "a refusal, or a witness that starts", "a refusal")
    site.stop(node)
    site.start(node)
    return verdict(
        site.ready(node, seconds=8), "a refusal, or a witness that starts", f"exit 0, and then {site.log(node, 1)!r}"
    )


run(main)
