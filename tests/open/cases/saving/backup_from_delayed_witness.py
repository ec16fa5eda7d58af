"""Promise (K1, S1): a backup has all totals that were saved before the time that it states. A fault may make it
slow, but not wrong.
Trigger: the datagrams to one witness wait 4 s in a queue. Publishes go on, and backups are taken until one comes
from that witness.
Result: that backup lacks 2 to 3 s of the publishes that it claims. With --control there is no queue."""
import datetime
import multiprocessing as mp
import re
import threading
import time
from ward import CONTROL, R, W, Ward, verdict
from kit import delay_line, divert
from nodes import P, isolated, now, sh, sleep, until


def main(root):
    delay_line("queue", mp.RawValue("d", 4), 200)
    c, saved = Ward(root).up(), []

    def publish():
        while True:
            c.publish(0, {P(1): (100, 1)}) == 200 and saved.append(time.time())
            sleep(0.02)

    threading.Thread(target=publish, daemon=True).start()
    CONTROL or divert("queue", f"match ip dport {c.port(W[2])} 0xffff")
    sleep(12)
    end = now() + 100
    while now() < end:
        file = root / f"backup-{now()}"
        code, text = c.cli("backup", file, timeout=70)
        if code == 0 and "witness 2" in text:
            break
    else:
        return verdict(True, "no backup was taken from that witness")
    print(text)
    stated = datetime.datetime.fromisoformat(re.search(r"\d+-\d+-\d+T[\d:.]+Z", text)[0]).timestamp()
    wanted = sum(t < stated for t in saved)
    sh("tc filter del dev lo ingress 2>/dev/null; true")
    c.kill(R[0])
    assert c.cli("restore", file)[0] == 0 and until(lambda: c.read(1, [P(1)])[0], 20), "the restore failed"
    got = c.read(1, [P(1)])[1][P(1)][1]
    return verdict(
        got >= wanted, f"expected at least the {wanted} publishes that were saved before its stated time; it has {got}"
    )


isolated(main)
