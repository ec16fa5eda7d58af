"""What the other tests assume of their own tools."""

import subprocess
import sys
from pathlib import Path

PAUSE_AND_OUTLIVE_THE_SHELL = """
import os, signal, sys, time
from harness import Node, Path, eventually
signal.signal(signal.SIGHUP, signal.SIG_IGN)
node = Node(dict(role="", id=0, pid=0, http="", argv=["sleep", "60"], data_dir="", log=sys.argv[1]), "")
node.start()
node.pause()
shell = os.getppid()
os.kill(shell, signal.SIGKILL)
eventually(lambda: os.getppid() != shell)
time.sleep(0.2)
print(Path(f"/proc/{node.pid}/stat").read_text().split()[2])
node.stop()
"""


def test_a_node_stays_paused_when_the_shell_that_began_the_tests_exits(tmp_path):
    job = [
        "bash",
        "-c",
        'set -m; "$@" & wait',
        "-",
        sys.executable,
        "-Bc",
        PAUSE_AND_OUTLIVE_THE_SHELL,
        tmp_path / "log",
    ]
    done = subprocess.run(job, cwd=Path(__file__).parent, start_new_session=True, stdout=subprocess.PIPE, text=True)
    assert done.stdout == "T\n"
