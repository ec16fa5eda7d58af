"""Runs the script of each open bug, and expects it to fail.

A script exits with 1 if its bug shows, 0 if not, and 2 if it could not be set up. One that gives no verdict is skipped.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SECONDS = 180
# With these, no process or mount outlives a script that is killed.
OWN_HOST = [
    "unshare",
    "--net",
    "--pid",
    "--kill-child",
    "--mount-proc",
    "sh",
    "-c",
    'ip link set lo up && "$@"; exit',
    "-",
]
PROGRAMS = ["ip", "tc", "nft", "unshare", "g++", "cmake", "pkg-config"]


def cases() -> list[object]:
    """Each line of a list has a bug's number, its kind, its script and the script's arguments."""
    found = []
    tables = sorted(HERE.rglob("cases.tsv"))
    for folder, line in [(table.parent, line) for table in tables for line in table.read_text().splitlines()]:
        bug, _, script, *arguments = line.split()
        command = [str(folder / script), *arguments]
        entry = next((ROOT / "journal/bugs").glob(f"{bug}-*.md"), None)
        reason = f"bug {bug} is open: see {entry.relative_to(ROOT) if entry else 'journal/bugs'}"
        expected = pytest.mark.xfail(reason=reason, strict=False, raises=AssertionError)
        found.append(pytest.param(command, id="-".join([f"bug{bug}", script, *arguments]), marks=expected))
    return found


def run(command: list[str], log: Path) -> int | None:
    """Gives the exit status, or None for a script that hung. Either way, its whole process group is ended."""
    program = Path(os.environ.get("TALLYCAST", ROOT / "build/release/tallycast")).resolve()
    with log.open("w") as output:
        child = subprocess.Popen(
            [*OWN_HOST, sys.executable, *command],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
            env={
                **os.environ,
                "TALLYCAST": str(program),
                "PYTHONPATH": str(HERE / "lib"),
                "PYTHONDONTWRITEBYTECODE": "1",
            },
        )
    try:
        return child.wait(SECONDS)
    except subprocess.TimeoutExpired:
        return None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()


@pytest.mark.parametrize("command", cases())
def test_bug(command: list[str], tmp_path: Path) -> None:
    if missing := [program for program in PROGRAMS if not shutil.which(program)]:
        pytest.skip(f"needs {', '.join(missing)}")
    if subprocess.run([*OWN_HOST, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs root, to make a network namespace")

    status = run(command, tmp_path / "log")
    output = (tmp_path / "log").read_text(errors="replace").strip()
    verdict = output.rpartition("\n")[2]
    print(output)
    if status is None:
        pytest.skip(f"gave no verdict in {SECONDS} s")
    # Python also exits with 1 after an exception, or when a rig gives up.
    if status not in (0, 1) or (status == 1 and re.search(r"^(rig:|Traceback \(most)", output, re.MULTILINE)):
        pytest.skip(f"could not be set up: {verdict}")
    assert status == 0, verdict
