#!/usr/bin/env python3
"""Runs clang-tidy on one file, unless it has passed before with the same tool, checks, flags and included text."""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

TIDY = "clang-tidy-22"
BUILD = Path("build/by-file")
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "tallycast/tidy"


def digest_of(source: Path) -> str | None:
    """None if the build does not say how to compile the file, or its includes cannot be found."""
    entries = [it for it in json.loads((BUILD / "compile_commands.json").read_text()) if it["file"] == str(source)]
    digest = hashlib.sha256(subprocess.check_output([TIDY, "--version"]))
    digest.update(subprocess.check_output([TIDY, "-p", BUILD, "--dump-config", source]))
    for entry in entries:
        command = shlex.split(entry["command"])
        del command[command.index("-o") : command.index("-o") + 2]
        rule = subprocess.run([*command, "-M"], cwd=entry["directory"], capture_output=True, text=True)
        if rule.returncode != 0:
            return None
        digest.update(shlex.join(command).replace(str(Path.cwd()), "").encode())
        for name in shlex.split(rule.stdout.replace("\\\n", ""))[1:]:
            digest.update(hashlib.sha256(Path(entry["directory"], name).read_bytes()).digest())
    return digest.hexdigest() if entries else None


def main(source: Path) -> int:
    digest = digest_of(source)
    if digest and (PASSED / digest).exists():
        return 0
    status = subprocess.run([TIDY, "--quiet", "-p", BUILD, source]).returncode
    # The file may have been edited meanwhile.
    if digest and status == 0 and digest == digest_of(source):
        PASSED.mkdir(parents=True, exist_ok=True)
        (PASSED / digest).touch()
    return status


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve()))
