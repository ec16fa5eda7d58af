"""Promise (Z2, Z1, Y12): a rules file may have 16 MiB, and a refusal gives its cause, file and line.
Trigger: among 1,000 groups with `host_pps`, two names have the same 32-bit digest. Any 10,000 such groups have a
chance of 5% for that.
Result: the file is refused with "rename one of the groups", and no group or line is named. With --control one name
differs."""
from strain import CONTROL, Site, verdict
from nodes import P, isolated


def main(root):
    c = Site(root)
    names = [f"customer-{i}" for i in range(1000)]
    names[321], names[765] = "customer-46437", "customer-63392" if CONTROL else "customer-63391"
    c.set_rules(
        rules="".join(
            f'[[group]]\nname = "{name}"\nprefixes = ["{P(i)}"]\nhost_pps = 5000\n' for i, name in enumerate(names)
        )
    )
    code, text = c.cli("check")
    return verdict(
        code == 0 or names[321] in text or names[765] in text,
        f"expected a valid file, or the names; got {code}: {text.splitlines()[0]}",
    )


isolated(main)
