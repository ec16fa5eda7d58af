"""Promise: only a stopped node gets another address, and a change that a running node could not take is refused (Y2,
Y3).

Trigger: a running replica gets another host in the cluster file. The folder is copied to the hosts, and then applied
for the first time.
Result: the replica is not asked. All others refuse it from then on, so what it counts is lost even in a clean stop.
"""
from site_rig import CONTROL, HOSTS, Site, append, edit, run, sleep, verdict


def main(root):
    site, node = Site(root, replicas="abcd"), "replica@3"
    site.add_mirror("d")
    append(site.file, '\n[[input]]\nreplicas = [3]\ninterface = "mirror0"\n')
    site.found()
    edit(site.file, HOSTS["d"] + ":", HOSTS["e"] + ":", -1)
    if not CONTROL:
        site.push()
    code = site.cli("apply")[0]
    site.mirror("d", 1000).wait()
    site.stop(node)
    sleep(1)
    return verdict(site.packets() == 1000, "a refusal, and 1000 packets", f"exit {code}, and {site.packets()} packets")


run(main)
