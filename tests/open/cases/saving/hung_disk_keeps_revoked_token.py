"""Promise (Y1, Y6): a running node takes every applied revision, and a revoked token stops working once that is
applied.
Trigger: one replica's disk hangs. A token is added and applied, and then removed and applied.
Result: that replica goes on saving publishes made with the revoked token. With --control its disk is sound."""
from ward import CONTROL, HUNG, R, Ward, verdict
from nodes import P, isolated, until


def main(root):
    c = Ward(root).up()
    CONTROL or c.disk(R[2], HUNG)
    token = c.cli("tokens", "add", "app", "--role", "operate")[1].split()[0]
    assert c.cli("apply", timeout=70)[0] == 0 and c.cli("tokens", "remove", "app")[0] == 0, "set-up"
    code, text = c.cli("apply", timeout=70)
    assert code == 0, text
    print(text.splitlines()[-1])
    c.token = token
    until(lambda: c.publish(2, {P(1): (1, 1)}) != 200, 15)
    codes = [c.publish(r, {P(1): (1, 1)}) for r in range(3)]
    return verdict(200 not in codes, f"expected all three replicas to refuse the revoked token; they answer {codes}")


isolated(main)
