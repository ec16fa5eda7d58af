"""Promise R9: `found` can be repeated, and "a script may run `found` again, which then changes nothing".
Trigger: a script that sets up each host runs `found` there, one host after the other. The control copies the first
host's cluster file to the others before that.
Result: every run exits with 0, all hosts have one identity, and the new cluster never becomes ready.
"""
import shutil
from toolrig import CONTROL, Site, main


def case():
    site = Site(begin=False)
    site.push()
    site.start(*site.nodes())
    for host in site.hosts:
        if CONTROL and host > 1:
            shutil.copy(site.home(1) / "cluster.toml", site.home(host))
        site.do("found", file=site.home(host) / "cluster.toml", before=site.on(host), ok=True)
    shutil.copy(site.home(1) / "cluster.toml", site.file)
    site.push()
    ready = site.ready()
    return not ready, f"expected a cluster that is ready; got {'that' if ready else site.problems('witness@0')}"


main(case)
