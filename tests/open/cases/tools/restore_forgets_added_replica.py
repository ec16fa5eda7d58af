"""Promise K4: after a restore, replicas start again by themselves, and those that were not reached are named.
Trigger: an ingress was added by the guide's steps, which copy nothing to the other hosts. `restore` is run on a
witness's host. The control runs it from the operator's folder.
Result: it exits with 0 and names nobody. The added replica is never told, and saves nothing from then on.
"""
from toolrig import CONTROL, FIRST, Site, main, until


def case():
    site = Site()
    site.do("ingress", "add", "ams1", site.address(4), "--no-reload", ok=True)
    site.do("apply", ok=True)
    site.push(4)
    site.start("replica@3")
    site.wait()
    site.do("backup", "one", ok=True)
    done = site.do("restore", "one", file=None if CONTROL else site.home(1) / "cluster.toml", before=site.on(1))
    works = bool(until(lambda: site.publish("replica@3", FIRST, 1)[0] == 200, 15))
    named = "replica 3" in done.text
    return (
        not works and not named,
        (
            f"expected the replica to start again or be named; restore exited with {done.returncode}, "
            f"it is {'' if named else 'not '}named, and it saves {'again' if works else 'nothing'}"
        ),
    )


main(case)
