"""Promise: a confirmed unban is carried out, and a node that was away catches up by itself (A17, U1, Y6).

Trigger: actions are turned on while one of three actors is down, so its host misses the copy of the rules file. It
returns.
Result: it leads, and has no file to write. The ban in force leaves the list, and its confirmed unban is never written.
"""
from site_rig import ACTING, CONTROL, Site, run, sleep, until, verdict


def main(root):
    site = Site(root, replicas="dabc").found()
    site.must("apply")
    site.stop("replica@0")
    site.rules.write_text(ACTING)
    site.push("abcd" if CONTROL else "abc")
    site.must("apply")
    sleep(1)
    site.must("ban", "198.51.100.9")
    assert until(site.actions, 5)
    site.start("replica@0")
    site.need_ready()
    sleep(3)
    code = site.cli("unban", "198.51.100.9")[0]

    def done():
        return [(action, prefix) for _, action, prefix in site.actions()]

    held = until(lambda: ("unban", "198.51.100.9/32") in done(), 20)
    return verdict(held, "a line for the unban", f"exit {code} from unban, and only {done()}")


run(main)
