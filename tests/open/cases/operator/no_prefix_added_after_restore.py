"""Promise V2: `prefixes add` needs a running replica and two witnesses.
Trigger: replica 0 subscribes to one topic, and the cluster has once been restored. The control restores nothing.
Result: every node is ready, yet `prefixes add` fails however often it is run.
"""
from operator_rig import CONTROL, Site, main

NEW = "198.51.100.0/24"


def case():
    site = Site("--topics", 2, "--spare-keys", 32, begin=False)
    site.file.write_text(site.file.read_text().replace("[[replica]]\n", "[[replica]]\nserves_peers = false\n", 1))
    site.push()
    site.start(*[node for node in site.nodes() if node != "replica@0"])
    site.start("replica@0", options=("--subscribe", "0"))
    site.do("found", ok=True)
    site.push()
    site.wait()
    site.do("backup", "one", ok=True)
    if not CONTROL:
        site.do("restore", "one", ok=True)
        site.wait()
    runs = [site.do("prefixes", "add", NEW) for _ in range(3)]
    codes = [done.returncode for done in runs]
    return any(codes), f"expected three exits with 0; got {codes}: {runs[0].text}"


main(case)
