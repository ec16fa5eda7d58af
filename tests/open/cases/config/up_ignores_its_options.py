"""Promise: `up` resumes a cluster with the limits that its options give (docs/cli.md).

Trigger: a change was once applied from a copy of the cluster's files. Later `up` resumes with `--threshold-pps 1000`.
Result: `up` says that the options replace the earlier rules, but the old limit holds, and a flood of 20 times is not
flagged.
"""
import shutil
import subprocess
import time
import tomllib
from site_rig import BIN, CONTROL, PREFIXES, command, request, run, sleep, verdict


def main(root):
    folder, copy = root / "local", root / "copy"
    (root / "prefixes.txt").write_text(PREFIXES[0] + "\n")

    def up(*words):
        child = subprocess.Popen([BIN, "up", "--dir", folder, *map(str, words)], stdout=subprocess.PIPE, text=True)
        return child, child.stdout.readline() == "ready\n"

    child, is_ready = up("--replicas", 3, "--prefixes", root / "prefixes.txt", "--threshold-pps", 1000000)
    assert is_ready
    copy.mkdir()
    [shutil.copy(file, copy) for file in folder.iterdir() if file.is_file()]
    assert command("apply", "--cluster", (folder if CONTROL else copy) / "cluster.toml")[0] == 0
    child.terminate()
    child.wait()
    child, is_ready = up("--threshold-pps", 1000)
    if not is_ready:
        return verdict(not CONTROL, "an alert or a refusal", "a refusal")
    address = tomllib.loads((folder / "cluster.toml").read_text())["replica"][0]["http"]
    token, last = (folder / "api-token").read_text().strip(), time.time()
    for _ in range(150):
        sleep(0.005)
        now = time.time()
        counts = [{"prefix": PREFIXES[0], "bytes": 0, "packets": int(20000 * (now - last))}]
        request(address, f"/v1/publish?from={last:.6f}&to={now:.6f}", token, {"counts": counts})
        last = now
    alerts = request(address, "/v1/alerts", token)[1]["alerts"]
    return verdict(bool(alerts), "an alert or a refusal", f"`ready`, and {len(alerts)} alerts")


run(main)
