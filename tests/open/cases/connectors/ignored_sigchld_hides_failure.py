"""Promise: a script that does not exit with 0 runs again, and `status` names the undone action (A20).
Trigger: the actor is started by a parent that ignores SIGCHLD, and its unban script fails once.
Result: the failure passes for success. The unban never runs again, and nothing is reported."""
from inputs_site import CONTROL, Site, give_up, until, verdict

site = Site()
script, blocked = site.root / "notify", site.root / "blocked"
script.write_text(
    f'#!/bin/sh\ncd {site.root}\necho "$4" >>runs\n[ "$4" = ban ] && exec touch blocked\n'
    "[ -e failed ] && exec rm -f blocked\ntouch failed\nexit 1\n"
)
script.chmod(0o755)
site.init(["10.0.1.0/24"], f'[detect]\npps = 10000\n[actions.script]\npath = "{script}"')
site.start(before=() if CONTROL else ("env", "--ignore-signal=CHLD"))
if not until(lambda: site.run("ban", "10.0.1.9").returncode == 0, 10) or not until(blocked.exists, 10):
    give_up("the ban script did not run")
if site.run("unban", "10.0.1.9").returncode or not until((site.root / "failed").exists, 10):
    give_up("the unban script did not run")
until(lambda: not blocked.exists(), 15)
verdict(
    blocked.exists(),
    f"expected the failed unban to run again; got the runs {(site.root / 'runs').read_text().split()}, "
    f"{site.metric('action_script_failures')} counted failures, and the problems {site.get('status')['problems']}",
)
