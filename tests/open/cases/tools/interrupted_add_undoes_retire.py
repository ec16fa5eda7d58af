"""Promise V2: `prefixes add` can be run again, and a `prefixes retire` that exits with 0 has taken effect.
Trigger: a replica pauses while it works on `prefixes add`. The operator ends the command, runs it again with success,
and later retires one of the prefixes. Then the replica goes on. The control does not pause it.
Result: the replica finishes the old call, and the retired prefix is tracked again.
"""
import re
import signal
import subprocess
from time import sleep
from toolrig import BIN, CONTROL, ROOT, Site, main, spawn

GONE = "20.0.7.0/24"


def case():
    site = Site(loopback=True)
    (ROOT / "table.txt").write_text(
        "".join(f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24\n" for n in range(200_000))
    )
    first = spawn([BIN, "prefixes", "add", "--file", ROOT / "table.txt", "--cluster", site.file])
    port = site.spec("replica@0")["http"]
    # Waits until the replica has read the whole list from its socket.
    while not CONTROL:
        assert first.poll() is None, "the command ended before the pause"
        site.send(signal.SIGSTOP, "replica@0")
        sockets = subprocess.run(
            ["ss", "-HOnti", "state", "established", "src", port], capture_output=True, text=True
        ).stdout
        if any(
            int(size) > (ROOT / "table.txt").stat().st_size + 800_000
            for size in re.findall(r"(?m)^0 .*bytes_received:(\d+)", sockets)
        ):
            break
        site.send(signal.SIGCONT, "replica@0")
        sleep(0.005)
    first.wait() if CONTROL else first.kill()
    site.do("prefixes", "add", "--file", "table.txt", ok=True)
    site.do("prefixes", "retire", GONE, ok=True)
    before = site.publish("replica@1", GONE, 1)[0]
    site.send(signal.SIGCONT, "replica@0")
    sleep(6)
    after = site.publish("replica@1", GONE, 1)[0]
    return after == 200, f"expected the prefix to stay retired; a publish to it got {before}, and then {after}"


main(case)
