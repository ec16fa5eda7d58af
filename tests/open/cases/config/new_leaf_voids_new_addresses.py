"""Promise: a stopped node's new address takes effect at once, or the change is refused whole (Y2, Y3, Y9).

Trigger: a leaf and a replica that names it have been applied, and the nodes have not restarted yet. Then a witness's
host
is lost, and is replaced as docs/deploy.md says.
Result: `apply` exits with 0, but no node takes the address, so the new witness is refused and never recovers.
"""
import shutil
from site_rig import CONTROL, HOSTS, Site, append, edit, run, verdict


def main(root):
    site = Site(root, replicas="ab").found()
    append(site.file, f'\n[[leaf]]\naddress = "{HOSTS["d"]}:7400"\nhttp = "{HOSTS["d"]}:7400"\n')
    site.must("ingress", "add", "in2", HOSTS["d"], "--no-reload")
    if not CONTROL:
        append(site.file, "leaf = 0\n")
    if site.cli("apply")[0] == 1:
        return verdict(True, "a refusal, or a witness that recovers", "a refusal")
    site.kill("witness@2")
    shutil.rmtree(site.data("witness@2"))
    edit(site.file, HOSTS["c"] + ":", HOSTS["e"] + ":", -1)
    site.must("apply")
    assert site.join("e")[0] == 0
    site.start("witness@2")
    held = site.ready("witness@2", seconds=15)
    return verdict(
        held, "a refusal, or a witness that recovers", f"exit 0, and {[p for p in site.problems() if 'Refusing' in p]}"
    )


run(main)
