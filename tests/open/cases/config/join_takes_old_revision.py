"""Promise: `join` writes the applied cluster file and rules (Y9).

Trigger: a token is revoked while the first witness's host cannot be reached on TCP from the other nodes or the
workstation.
A new host, which reaches all witnesses, joins.
Result: `join` writes the revision before, with the revoked token, though the second witness that it names has the
latest.
"""
from site_rig import CONTROL, HOSTS, Site, last_line, run, verdict


def main(root):
    site = Site(root, switches="bc", replicas="bcd")
    site.add_token("leaver")
    site.found().must("apply")
    site.stop(*site.nodes("d"))
    if not CONTROL:
        site.drop("a", f"meta l4proto tcp ip saddr != {HOSTS['d']}")
    site.revoke("leaver")
    code, text = site.join("d")
    is_old = code == 0 and "leaver" in (site.etc("d") / "cluster.toml").read_text()
    return verdict(not is_old, "revision 2 or a refusal", f"exit {code} and {last_line(text)[-17:]!r}")


run(main)
