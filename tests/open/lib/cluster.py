"""Drives a local cluster through the public interfaces alone."""
import os
import sys
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def program() -> str:
    path = Path(os.environ.get("TALLYCAST", "build/release/tallycast"))
    if not path.exists():
        sys.exit("not built: run ./dev build in the project first")
    return str(path.resolve())
