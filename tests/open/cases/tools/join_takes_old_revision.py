"""Promise Y9: `join` writes the applied cluster file and rules.
Trigger: the first of the two witnesses that `join` is given cannot reach the other hosts, and has missed the `apply`
that added the new host. The control cuts nothing.
Result: `join` exits with 0 and writes the revision before. The new replica cannot start from it.
"""
import shutil
from time import sleep
from toolrig import CONTROL, Site, ip, main, run


def case():
    site = Site()
    site.do("apply", ok=True)
    for other in () if CONTROL else (2, 3, 254):
        ip(f"route add blackhole {site.address(other)}", site.on(1))
    sleep(1)
    site.do("ingress", "add", "ams1", site.address(4), "--no-reload", ok=True)
    site.do("apply", ok=True)
    site.home(4).mkdir()
    key = shutil.copy(site.desk / "cluster.key", site.home(4))
    witnesses = ",".join(site.spec(node)["http"] for node in ("witness@0", "witness@1"))
    done = run("join", "--key", key, "--witnesses", witnesses, before=site.on(4))
    if done.returncode:
        return False, "join refused"
    site.start("replica@3")
    ready = site.ready("replica@3", seconds=8)
    same = (site.home(4) / "cluster.toml").read_text() == site.file.read_text()
    return (
        not same,
        (
            f"expected revision 2; join said: {done.text} The replica"
            f" {'runs' if ready else 'said: ' + site.log('replica@3')}"
        ),
    )


main(case)
