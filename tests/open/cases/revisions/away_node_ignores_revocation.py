"""Promise: a starting node asks a few others for news before it takes a token (docs/access.md).

Trigger: a host is down while a token is revoked by an edit and a reload. It returns with its folder and its files.
Result: it asks the others, which all remember the revocation, and takes the token. With an empty folder it does not.
"""
import shutil
from site_rig import CONTROL, Site, run, until, verdict


def main(root):
    site = Site(root, replicas="abcd")
    token = site.add_token("leaver")
    site.found().must("apply")
    site.stop("replica@3")
    site.must("tokens", "remove", "leaver")
    site.push("abc")
    site.cli("reload")
    assert not site.accepting(token)
    if CONTROL:
        shutil.rmtree(site.data("replica@3"))
    site.start("replica@3")
    site.need_ready()
    assert until(lambda: site.publish("replica@3") == 200, 10)
    until(lambda: not site.accepting(token), 8)
    code = site.publish("replica@3", token)
    return verdict(code == 401, "401 for the revoked token", f"{code}, and status finds {site.problems()}")


run(main)
