"""Promise (V2): `prefixes add` needs a running replica and two witnesses, and waits up to 10 s for running nodes.
Trigger: the first replica's disk hangs. Two other replicas and all witnesses are healthy.
Result: each `prefixes add` stands still for a minute, and the first reports that it changed nothing. With --control
that replica is dead instead."""
from ward import CONTROL, HUNG, R, Ward, verdict
from nodes import isolated, now


def main(root):
    c = Ward(root).up()
    c.kill(R[0]) if CONTROL else c.disk(R[0], HUNG)
    began = now()
    code, text = c.cli("prefixes", "add", "192.0.2.0/24", timeout=150)
    took = now() - began
    return verdict(
        code == 0 and took < 30,
        f"expected the change within 30 s; after {took:.0f} s the command gave {code}: {text.splitlines()[0]}",
    )


isolated(main)
