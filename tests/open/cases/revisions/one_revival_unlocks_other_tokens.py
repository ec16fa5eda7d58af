"""Promise: only an `apply` that names a revoked token in its output brings it back (docs/access.md).

Trigger: two tokens are revoked, and an `apply` brings one back. The other's table gets into the file again, as by a
bad merge, and the file is copied and reloaded.
Result: every node takes the other token too.
"""
import re
from site_rig import CONTROL, Site, append, run, verdict


def main(root):
    site = Site(root)
    token = site.add_token("leaver")
    site.add_token("mistake")
    site.found().must("apply")
    tables = {
        name: re.search(rf'\n\[\[token\]\]\nname = "{name}"\n(\w+ = .*\n)+', site.file.read_text())[0]
        for name in ("leaver", "mistake")
    }
    site.revoke("leaver")
    site.revoke("mistake")
    if not CONTROL:
        append(site.file, tables["mistake"])
    assert "leaver" not in site.must("apply") and not site.accepting(token)
    append(site.file, tables["leaver"])
    site.push()
    code = site.cli("reload")[0]
    taken = site.accepting(token)
    return verdict(not taken, "no node to take the token", f"{len(taken)} that do, and `reload` exits with {code}")


run(main)
