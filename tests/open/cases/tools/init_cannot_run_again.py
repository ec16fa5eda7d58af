"""Promise Q9: `init` refuses only a folder that has a cluster file, so a run that failed can be corrected.
Trigger: `init --rules` fails on a bad name, and is run again with a good one. The control gives the good one at once.
Result: the second run fails too, on the copy of the rules that the first left behind.
"""
from toolrig import CONTROL, FIRST, ROOT, main, run


def case():
    (ROOT / "prefixes.txt").write_text(FIRST + "\n")
    (ROOT / "mine.toml").write_text("version = 1\n[detect]\npps = 30000\n")
    words = (
        "init",
        "--dir",
        "desk",
        "--prefixes",
        "prefixes.txt",
        "--rules",
        "mine.toml",
        "--hosts",
        "192.0.2.1,192.0.2.2,192.0.2.3",
        "--replicas",
    )
    if not CONTROL:
        assert run(*words, "1fra=192.0.2.1").returncode == 1
    done = run(*words, "fra1=192.0.2.1")
    return done.returncode, f"expected exit status 0; got {done.returncode}: {done.text[:100]}"


main(case)
