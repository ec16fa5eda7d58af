"""Promise: a revoked token stops working once that is applied (docs/access.md).
Trigger: a replica is retired while shard 1 is down, so it waits to save. A token is then removed and applied.
The control retires none.
Result: 25 s later the retired replica still gives that token fresh totals. Neither `apply` nor `status` names it."""

from nodes import isolated, until
from recovery_steps import LOW, do
from retiring import DOWN, begin, retire
from saving_steps import CONTROL, verdict


def main(root):
    c = begin(root)
    token = c.cli("tokens", "add", "app", "--role", "operate")[1].split()[0]
    do(c, "apply")
    c.kill(*DOWN) if CONTROL else retire(c)
    do(c, "tokens", "remove", "app")
    if do(c, "apply", ok=False)[0] != 0:
        return verdict(False, "apply says that it has failed")
    c.token = token
    until(lambda: c.read(3, [LOW])[1] in [(0, None), c.read(0, [LOW])[1]], 25)
    assert c.read(0, [LOW])[0] is None, "the token was not revoked"
    got = c.read(3, [LOW])
    return verdict(got[0] is not None, f"expected no totals for the revoked token at replica 3, and got {got}")


isolated(main)
