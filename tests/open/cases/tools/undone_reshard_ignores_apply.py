"""Promises K8 and Y1: putting the old cluster file back undoes a reshard, and `apply` returns when every node has the
change.
Trigger: one `apply` and a push_config in the resharded cluster, and then the undo. The control does not reshard.
Result: the next `apply` says that all nodes have it, and none uses it. Here it revokes a token, which still works.
"""
import re
import shutil
from time import sleep
from toolrig import CONTROL, Site, main


def case():
    site = Site(loopback=True)
    token = site.do("tokens", "add", "guest", "--role", "read", ok=True).stdout.decode()
    token = re.search(r"\S{32,}", token)[0]
    site.do("apply", ok=True)
    site.stop_all()
    if not CONTROL:
        assert site.rebuild("reshard", "--shards", 2).returncode == 0
    site.start_all()
    with (site.desk / "rules.toml").open("a") as rules:
        rules.write("# edited\n")
    site.do("apply", ok=True)
    site.push()
    site.stop_all()
    if not CONTROL:
        for node in site.nodes("witness"):
            shutil.rmtree(site.folder(node))
        shutil.copy(f"{site.file}.before-reshard", site.file)
        site.push()
    site.start_all()
    site.do("tokens", "remove", "guest", ok=True)
    done = site.do("apply")
    if advice := re.search(r"--overwrite (\d+)", done.text):
        done = site.do("apply", "--overwrite", advice[1])
    sleep(3)
    accepting = [node for node in site.nodes() if site.call(node, "/v1/status", token=token)[0] == 200]
    return (
        done.returncode == 0 and accepting,
        f"expected the token to be refused; apply exited with {done.returncode}, and {len(accepting)} nodes accept it",
    )


main(case)
