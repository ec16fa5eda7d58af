"""The steps of docs/shards.md, for a site whose witnesses share a host."""
import shutil


def while_stopped(site, step):
    site.stop(*site.nodes())
    step(site)
    for host in "abc":
        shutil.copy(site.file, site.etc(host))
    site.start(*site.nodes())
    site.need_ready()


def reshard(site):
    site.must("reshard", "--shards", 2)


def undo(site):
    for node in site.nodes(role="witness"):
        shutil.rmtree(site.data(node))
    (site.desk / "cluster.toml.before-reshard").rename(site.file)
