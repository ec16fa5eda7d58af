"""Promise: `reshard` works on gathered folders when the witnesses are on other hosts (K6).

Trigger: the witnesses are on three hosts, as docs/deploy.md asks. The steps of docs/shards.md are followed.
Result: the command fails, with advice for the library.
"""
import shutil
from site_rig import CONTROL, Site, run, until, verdict


def main(root):
    site = Site(root, witnesses="aaa" if CONTROL else "abc").found()
    assert until(lambda: site.publish("replica@0") == 200, 20)
    site.stop(*site.nodes())
    for node in site.nodes(role="witness"):
        shutil.copytree(site.data(node), root / "gathered" / site.data(node).name)
    code, text = site.cli("reshard", "--shards", 2, "--folders", root / "gathered")
    return verdict(code == 0, "exit 0", f"exit {code} and {text.splitlines()[0][:120]!r}")


run(main)
