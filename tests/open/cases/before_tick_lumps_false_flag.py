"""A program fetches a card's counter in Replica::before_tick, as the changelog tells users of on_tick to do. A
steady 0.9 of the limit is then reported as proven over it, with a window of 25 ms (or of the milliseconds in the
first argument). In the control the same code stays in on_tick."""
import subprocess
import sys
from pathlib import Path

from clients_rig import Backbone, build
from nodes import isolated


def main(folder):
    program = build(Path(__file__).resolve().with_suffix(".cpp"), folder)
    cluster = Backbone(folder, [("packets", 16, 1)], [""]).start()
    window = next(filter(str.isdigit, sys.argv[1:]), "25")
    child = cluster.spawn(
        [program, cluster.file, "on_tick" if "--control" in sys.argv else "before_tick", window], stdout=subprocess.PIPE
    )
    over, lists = map(int, child.stdout.read().split())
    assert lists > 10, "the meter listed nothing"
    print(f"{'FAIL' if over else 'ok'}: a steady 0.9 of the limit was proven over it in {over} of {lists} lists")
    return int(over > 0)


isolated(main)
