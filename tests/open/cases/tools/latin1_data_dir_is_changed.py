"""Promise Q9 and docs/cli.md: the nodes' data goes in `--data-dir`.
Trigger: the folder's name is "données" in Latin-1. The control has it in UTF-8.
Result: `init` exits with 0, and puts the witnesses' folders under another path, which is not the disk that was meant.
"""
import os
from toolrig import CONTROL, FIRST, ROOT, main, run


def case():
    (ROOT / "prefixes.txt").write_text(FIRST + "\n")
    disk = ROOT / os.fsdecode("données".encode("utf-8" if CONTROL else "latin-1"))
    disk.mkdir()
    if run(
        "init", "--dir", "desk", "--prefixes", "prefixes.txt", "--hosts", "127.0.0.1", "--data-dir", disk
    ).returncode:
        return False, "the path is refused"
    used = {folder.parent.name for folder in ROOT.glob("*/witness-0")}
    return (
        used != {disk.name},
        f"expected the folders under {os.fsencode(disk.name)}; got {[os.fsencode(one) for one in used]}",
    )


main(case)
