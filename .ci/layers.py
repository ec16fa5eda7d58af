#!/usr/bin/env python3
"""Checks that the files named include nothing from above their own folder in src/layers.txt."""

import re
import sys
from pathlib import Path

SOURCES = Path("src")
LAYERS = re.findall(r"^[a-z/]+", (SOURCES / "layers.txt").read_text(), re.MULTILINE)


def depth(path: Path) -> int:
    for folder in path.parents:
        if str(folder) in LAYERS:
            return LAYERS.index(str(folder))
    sys.exit(f"error: src/layers.txt lacks the folder of {path}")


def main() -> None:
    findings = [
        f"{file}: error: {included} lies above it in src/layers.txt"
        for file in map(Path, sys.argv[1:])
        for included in re.findall(r'^#include "(.+)"', file.read_text(), re.MULTILINE)
        if (SOURCES / included).exists() and depth(Path(included)) < depth(file.relative_to(SOURCES))
    ]
    sys.exit("\n".join(findings) or None)


if __name__ == "__main__":
    main()
