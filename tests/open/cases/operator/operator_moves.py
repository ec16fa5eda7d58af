"""Steps that the scripts about restores, rebuilds and tokens share."""
import shutil

from operator_rig import ROOT, Site


def site_with(hosts, *options, **roles):
    """Each role is a list of hosts."""
    for role, numbers in roles.items():
        options += (f"--{role}", ",".join(f"192.0.2.{number}" for number in numbers))
    return Site("--spare-keys", 0, *options, hosts=hosts)


def nodes_on(site, *hosts):
    return [node for node in site.nodes() if site.host_of(node) in hosts]


def copy_desk(site, name="copy"):
    return shutil.copytree(site.desk, ROOT / name)


def use_desk(site, folder):
    site.desk, site.file = folder, folder / "cluster.toml"


def flags(site, node, prefix, pps):
    site.flood(node, prefix, pps, 1.5)
    return prefix in str(site.call(node, "/v1/alerts")[1])
