#!/usr/bin/env python3
"""Checks the includes and namespaces of the files named against the rules in src/layers.txt."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCES = Path("src")
LAYERS: list[str] = re.findall(r"^[a-z_/]+", (SOURCES / "layers.txt").read_text(), re.MULTILINE)
OWN_NAMESPACE = ("cli", "process", "c", "detector")


def layer_of(path: Path) -> str:
    if path.parts[0] == "migrations":
        # Several layers may have one name, and the highest is meant.
        return next(layer for layer in LAYERS if Path(layer).name == path.parts[1])
    for folder in path.parents:
        if str(folder) in LAYERS:
            return str(folder)
    sys.exit(f"error: src/layers.txt lacks the folder of {path}")


def findings(file: Path) -> Iterator[str]:
    text = file.read_text()
    layer = layer_of(file.relative_to(SOURCES))
    for included in re.findall(r'^#include "(.+)"', text, re.MULTILINE):
        if (SOURCES / included).exists() and LAYERS.index(layer_of(Path(included))) < LAYERS.index(layer):
            yield f"{included} lies above it in src/layers.txt"
    top = Path(layer).parts[0]
    for name in re.findall(r"^namespace tallycast::(\w+)", text, re.MULTILINE):
        if name != top and (top in OWN_NAMESPACE or name in OWN_NAMESPACE):
            yield f"the namespace {name} does not match its folder"


def main() -> None:
    errors = [f"{file}: error: {finding}" for file in map(Path, sys.argv[1:]) for finding in findings(file)]
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
