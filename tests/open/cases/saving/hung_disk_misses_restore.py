"""Promise (K4): after a restore, replicas start again by themselves.
Trigger: one replica's disk hangs, and it goes on working. A prefix is added. Then a backup is restored.
Result: that replica stops counting and serving, but neither starts again nor exits. With --control its disk is
sound."""
from ward import CONTROL, HUNG, R, Ward, verdict
from nodes import isolated


def main(root):
    c = Ward(root).up()
    CONTROL or c.disk(R[2], HUNG)
    assert (
        c.cli("prefixes", "add", "192.0.2.0/24")[0] == 0 and c.cli("backup", root / "backup")[0] == 0 and c.saves(2)
    ), "set-up"
    code, text = c.cli("restore", root / "backup", timeout=120)
    assert code == 0, text
    held = c.saves(2, seconds=20)
    return verdict(
        held,
        (
            f"expected replica 2 to save again; it {'does' if held else 'does not'}, its /healthz gives"
            f" {c.call(R[2], '/healthz')[0] or 'no answer'}, and its process {'runs' if c.alive(R[2]) else 'has ended'}"
        ),
    )


isolated(main)
