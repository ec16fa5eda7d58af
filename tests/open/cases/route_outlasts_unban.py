"""An unban is given while an actor is down, and confirmed once it is back. Its route should then go at once."""

import re
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "cluster"))
from bgp import Speaker  # noqa: E402
from harness import eventually, launch  # noqa: E402

BAN, UNBAN = '{"prefix": "192.0.2.9"}', '{"prefix": "192.0.2.9", "request": "one"}'

with tempfile.TemporaryDirectory() as folder:
    cluster = launch(Path(folder), replicas=2, rules='version = 1\n[actions.exabgp]\npipe = "pipe"\n')
    speaker = None
    try:
        # Only the second actor has a pipe, in a folder of its own.
        first, second = cluster.replicas
        home = Path(folder) / "second"
        shutil.copytree(cluster.dir, home)
        shutil.copy(Path(folder) / "rules.toml", home)
        (home / "cluster.toml").write_text(re.sub(r'"[^"]*rules.toml"', '"rules.toml"', cluster.file.read_text()))
        second.argv[second.argv.index("--cluster") + 1] = str(home / "cluster.toml")
        speaker = Speaker(home / "pipe")
        second.restart()
        eventually(lambda: first.call("/v1/ban", BAN)[0] == 200)
        eventually(speaker.commands)
        second.stop()
        first.call("/v1/unban", UNBAN)
        second.start()
        eventually(lambda: first.call("/v1/unban", UNBAN)[0] == 200)
        confirmed = time.monotonic()
        eventually(lambda: speaker.commands()[-1][0] == "withdraw")
        seconds = time.monotonic() - confirmed
    finally:
        cluster.stop()
        if speaker:
            speaker.close()
print(f"expected the route to go with the confirmed unban, and it went {seconds:.1f} s later")
sys.exit(seconds > 3)
