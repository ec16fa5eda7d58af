"""Promise: `apply` needs the key, a running replica and two witnesses (Y1).

Trigger: the host of the first three replicas gets no UDP, while its TCP works. Two other replicas and all witnesses
are well.
Result: `apply` says that two witnesses must answer, however often it is run, so no limit or token can be changed.
"""
from site_rig import CONTROL, Site, edit, last_line, run, sleep, until, verdict


def main(root):
    site = Site(root, replicas="ddabc" if CONTROL else "dddab").found()
    site.drop("d", "meta l4proto udp")
    sleep(3)
    assert until(lambda: site.publish("replica@4") == 200, 20)
    edit(site.rules, "100000", "200000")
    code, text = site.cli("apply")
    return verdict(code == 0, "exit 0", f"exit {code} and {last_line(text)!r}")


run(main)
