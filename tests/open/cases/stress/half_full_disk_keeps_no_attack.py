"""Promise (H4, M1): an actor keeps the last 10,000 attacks, and recovers from an outage with no operator.
Trigger: an actor restarts on a disk that has room for a thousand more attacks, but not for a second copy of its
history.
Result: it stores no attack any more. With --control there is room for the copy."""
import json
import shutil
import signal
from strain import CONTROL, R, Router, Site, host, small_disk, verdict
from nodes import P, isolated


def main(root):
    c = Site(root, replicas=1, prefixes=6000)
    with small_disk(c.folder(R[0]), 32) as fill:
        c.up()
        router, file = Router(), c.folder(R[0]) / "attacks"
        router.idle(1)
        router.flood([host(5)], 3)
        router.idle(4)
        c.kill(R[0], sig=signal.SIGTERM)
        record = [
            line for line in map(json.loads, file.read_text().splitlines()) if line["attack"]["victim"] == host(5)
        ][-1]
        file.write_text(
            "".join(json.dumps(record | {"serial": i}).replace("10.0.5.", P(i)[:-4]) + "\n" for i in range(100, 5100))
        )
        CONTROL or fill(shutil.disk_usage(file).free - file.stat().st_size // 2)
        c.start(R[0])
        assert c.ready(seconds=40), "not ready"
        router.idle(1)
        router.flood([host(9)], 3)
        router.idle(8)
        assert P(9) in c.flagged(), "no flag"
        c.kill(R[0], sig=signal.SIGTERM)
        kept = P(9) in file.read_text()
        return verdict(
            kept,
            (
                f"expected the new attack in the folder; it is {'' if kept else 'not '}there, with"
                f" {shutil.disk_usage(file).free >> 10} KiB free"
            ),
        )


isolated(main)
