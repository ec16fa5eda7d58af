"""Promise Q9 and docs/cli.md: with `--shards N`, "a list of up to three witnesses serves every shard, and a longer one
is divided among them in order".
Trigger: two shards, and a list of one, two or four hosts. The control gives three and six.
Result: `init` fails with a message about the number of witnesses.
"""
from toolrig import CONTROL, PREFIXES, ROOT, main, run


def case():
    (ROOT / "prefixes.txt").write_text("\n".join(PREFIXES) + "\n")
    refused = []
    for count in (3, 6) if CONTROL else (1, 2, 4):
        hosts = ",".join(f"192.0.2.{n + 1}" for n in range(count))
        if run(
            "init", "--dir", count, "--prefixes", "prefixes.txt", "--hosts", hosts, "--witnesses", hosts, "--shards", 2
        ).returncode:
            refused.append(count)
    return refused, f"expected every list to be taken; those of the lengths {refused} were refused"


main(case)
