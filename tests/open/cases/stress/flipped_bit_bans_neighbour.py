"""Promise (A2, R1): a ban needs proof that the address's own traffic passed its limit, and a restart is safe with
any disk.
Trigger: after a flood on 10.0.5.7, one bit flips in the file `bans` of one stopped actor of three.
Result: when that actor starts, the cluster bans 10.0.5.6, which has had no packet. With --control the file is whole."""
import json
import signal
from strain import CONTROL, R, Router, Site, host, verdict
from nodes import isolated, until


def main(root):
    c = Site(root, actions="linger_ms = 600000").up()
    router, file = Router(), c.folder(R[2]) / "bans"
    router.idle(1)
    router.flood([host(5)], 6)
    assert until(lambda: c.banned() == {"10.0.5.7/32"}, 10), "no ban"
    c.kill(R[2], sig=signal.SIGTERM)
    text = file.read_text()
    own = [
        r
        for line in text.split("\n")
        if line
        for r in json.loads(line)["records"]
        if r["kind"] == 1 and r["actor"] == 2
    ]
    assert own, "that actor has not proved the flood"
    record = json.dumps(own[-1], separators=(",", ":"))
    place = text.index("10.0.5.7/32", text.rindex(record[: record.index(',"bps"')])) + 7
    CONTROL or file.write_text(text[:place] + "6" + text[place + 1 :])
    c.start(R[2])
    c.ready(R[2], seconds=30)
    wrong = until(lambda: "10.0.5.6/32" in c.banned(), 8)
    return verdict(not wrong, f"expected the ban of 10.0.5.7 alone; got {sorted(c.banned())}")


isolated(main)
