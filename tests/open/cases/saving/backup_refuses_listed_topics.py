"""Promise (K2, R11): with all three folders lost, `backup` takes the totals from a running replica that has all
topics, and `accept-loss` is refused meanwhile.
Trigger: the replicas run with `--subscribe 0 1`, which lists all topics. No variable was ever added. The three
folders are lost.
Result: `backup` says that no replica has all topics, and `accept-loss` gives the totals up. With --control the
replicas list no topics."""
import shutil
from ward import CONTROL, W, Ward, verdict
from nodes import P, isolated, sleep


def main(root):
    c = Ward(root, options="--topics 2", topics={} if CONTROL else {r: [0, 1] for r in range(3)})
    c.file.write_text(c.file.read_text().replace("serves_peers = false\n", ""))
    c.up()
    assert c.publish(0, {P(1): (1500, 1), P(900): (1500, 1)}) == 200, "set-up"
    sleep(1)
    c.kill(*W[:3])
    for w in W[:3]:
        shutil.rmtree(c.folder(w)), c.start(w)
    sleep(3)
    code, text = c.cli("backup", root / "backup")
    return verdict(
        code == 0,
        f"expected a backup; got {text.splitlines()[0]!r}, and accept-loss exits with {c.cli('accept-loss')[0]}",
    )


isolated(main)
