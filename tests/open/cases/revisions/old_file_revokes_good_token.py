"""Promise: a node runs by its host's files until something is applied, and an old copy changes nothing after that
(docs/apply.md).

Trigger: a token is added by copying and reloading. A replica restarts once from the earlier file, as after its host's
configuration was rolled back. The right file is copied again, and reloaded. Another replica later loses its folder.
Result: both refuse the token, which nobody has revoked and every file lists.
"""
import shutil
from site_rig import CONTROL, Site, run, until, verdict


def main(root):
    site = Site(root).found()
    older = site.copy_desk("older")
    token = site.add_token("client")
    site.push()
    site.must("reload")
    assert site.accepting(token) == site.nodes()
    site.push("a", site.desk if CONTROL else older)
    site.restart("replica@0")
    site.push()
    site.cli("reload")
    site.stop("replica@1")
    shutil.rmtree(site.data("replica@1"))
    site.start("replica@1")
    site.need_ready()
    assert until(lambda: site.accepting(site.admin) == site.nodes(), 10)
    refusing = [node for node in site.nodes() if site.call(node, "/v1/status", token=token)[0] == 401]
    return verdict(not refusing, "all nodes to take the token", f"401 from {refusing}")


run(main)
