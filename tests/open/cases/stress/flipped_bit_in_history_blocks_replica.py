"""Promise (R1, H4): a restart is safe with any disk, and a damaged line of the history is skipped.
Trigger: one bit flips in one line of a stopped actor's file `attacks`, so that its version reads 7 and not 3.
Result: the replica is never ready, and as the only actor it bans nothing. With --control the file is whole."""
import signal
from strain import CONTROL, R, Router, Site, host, verdict
from nodes import isolated


def main(root):
    c = Site(root, actions="actors = [0]").up()
    router, file = Router(), c.folder(R[0]) / "attacks"
    router.idle(1)
    router.flood([host(5)], 3)
    c.kill(R[0], sig=signal.SIGTERM)
    text = bytearray(file.read_bytes())
    text[text.index(b'"version":') + 10] ^= 0 if CONTROL else 4
    file.write_bytes(text)
    c.start(R[0])
    ready = c.ready(R[0], seconds=30)
    order = c.cli("ban", host(9))
    print([p for p in c.problems(R[0]) or [] if "attacks" in p])
    return verdict(ready and order[0] == 0, f"expected a ready replica that takes a ban; got ready {ready} and {order}")


isolated(main)
