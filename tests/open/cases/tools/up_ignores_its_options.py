"""Promise Q8 and docs/cli.md: `up` resumes a folder, and `--threshold-pps` replaces its limit.
Trigger: one `apply` was made from a copy of the folder, with no edit at all. The control applies from the folder
itself.
Result: `up --threshold-pps 500` says that it replaced the rules and prints `ready`, but the old limit stays in force.
"""
import shutil
import subprocess
from toolrig import BIN, CONTROL, FIRST, ROOT, Site, main, run, spawn


def up(*options):
    process = spawn([BIN, "up", "--dir", "desk", *options], cwd=ROOT, stdout=subprocess.PIPE, text=True)
    return process if process.stdout.readline() == "ready\n" else None


def case():
    (ROOT / "prefixes.txt").write_text(FIRST + "\n")
    first = up("--replicas", "2", "--prefixes", "prefixes.txt", "--threshold-pps", "90000000")
    folder = ROOT / "desk"
    if not CONTROL:
        folder = shutil.copytree(folder, ROOT / "copy", ignore=shutil.ignore_patterns("*-[0-9]", "logs"))
    run("apply", "--cluster", folder / "cluster.toml", ok=True)
    first.terminate()
    first.wait(30)
    if not up("--threshold-pps", "500"):
        return False, "up refused"
    site = Site.__new__(Site)
    site.file, site.loopback, site.binary = ROOT / "desk/cluster.toml", True, BIN
    site.token = (ROOT / "desk/api-token").read_text().strip()
    site.flood("replica@0", FIRST, 100_000, 4)
    alerts = site.call("replica@0", "/v1/alerts")[1]["alerts"]
    site.do("status")
    return not alerts, f"expected an alert for 100,000 packets a second, against a limit of 500; got {len(alerts)}"


main(case)
