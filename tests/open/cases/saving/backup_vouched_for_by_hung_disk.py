"""Promise (K1): a backup has all totals that were saved before the time that it states.
Trigger: witness 1's disk hangs, and witnesses 0 and 2 cannot hear each other. A publish is saved. A backup is taken
3 s later.
Result: the backup says that it is current, and lacks the publish. With --control the witnesses hear each other."""
import re
from ward import CONTROL, HUNG, SOUND, W, Ward, verdict
from nodes import P, isolated, now, sleep, until


def main(root):
    c = Ward(root).up()
    c.disk(W[1], HUNG)
    CONTROL or c.part(W[0], W[2])
    sleep(1)
    assert c.publish(0, {P(1): (1500, 1)}) == 200, "the publish was not saved"
    saved = now()
    sleep(3)
    code, text = c.cli("backup", root / "backup")
    print(text)
    age = re.search(r"([\d.]+) s ago", text)
    if code or not age or now() - float(age[1]) < saved + 0.2:
        return verdict(True, "the backup was refused, or does not claim to have the publish")
    claimed = now() - float(age[1]) - saved
    c.disk(W[1], SOUND), c.join(W[0], W[2])
    assert c.ready() and c.cli("restore", root / "backup")[0] == 0 and c.ready(), "the restore failed"
    assert until(lambda: c.read(1, [P(1)])[0], 10), "no fresh answer"
    got = c.read(1, [P(1)])[1][P(1)]
    return verdict(
        got == (1500, 1),
        f"the backup states a time {claimed:.1f} s after the publish was saved; expected (1500, 1) from it, got {got}",
    )


isolated(main)
