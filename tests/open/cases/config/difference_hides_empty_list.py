"""Promise: `apply --dry-run` shows the difference (Y1, Y7).

Trigger: the rules gain `bannable = []`, as a template writes it when its list of customers is empty.
Result: both the dry run and the real one say "no change". The change lifts every ban, and forbids all new ones.
"""
from site_rig import ACTING, CONTROL, Site, edit, last_line, run, sleep, verdict


def main(root):
    site = Site(root, rules=ACTING).found()
    site.must("apply")
    site.must("ban", "198.51.100.7")
    edit(
        site.rules,
        "[detect]\n",
        '[detect]\nbannable = ["203.0.113.0/24"]\n' if CONTROL else "[detect]\nbannable = []\n",
    )
    code, text = site.cli("apply", "--dry-run")
    site.cli("apply")
    sleep(2)
    return verdict(
        code == 1 or "bannable" in text or bool(site.bans()),
        "a difference that names bannable",
        f"{last_line(text)!r}, and then the bans {site.bans()}",
    )


run(main)
