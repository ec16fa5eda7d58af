"""Promise A20: a script that fails runs again after 1 s.
Trigger: four slow ban scripts are running, so four of the eight places are free. The ban script for a fifth address
fails once.
Result: it is not run again until the slow ones have ended. The control has three slow ones."""
from ban_site import LIMIT, Site, until
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, LIMIT, speakers=())
    script = site.script(
        "notify",
        '[ "$1" = 10.0.2.7 ] || { echo run >> slow; exec sleep 150; }\necho run >> calls\n[ "$(wc -l < calls)" -gt 1 ]',
    )
    site.rules(LIMIT + f'[actions]\nactors = [0]\n[actions.script]\npath = "{script}"\ntimeout_ms = 200000\n')
    site.up()
    for host in range(3 if CONTROL else 4):
        site.must("ban", f"10.0.1.{host}")
    assert until(lambda: len(site.lines("slow")) > host, 10), "the slow scripts did not start"
    site.must("ban", "10.0.2.7")
    assert until(lambda: site.lines("calls"), 10), "the script did not run"
    retried = until(lambda: len(site.lines("calls")) > 1, 20)
    return not retried, f"expected a second run after 1 s; it came within 20 s: {retried}"


run(main)
