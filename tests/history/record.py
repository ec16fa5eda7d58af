"""A history on disk: one file of JSON lines for each kind of event. Times are seconds on the monotonic clock."""

import json
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TextIO

Event = dict[str, Any]
History = Callable[[str], Iterable[Event]]  # The events of one kind, in the order in which they ended.

VERSION = 3

# Keys are numbered, and each stands for one /24. Floods and then ledgers follow these.
SHARED_KEY = 0
WIDE_KEYS = range(1, 257)
CROWD_KEY = WIDE_KEYS.stop
FIRST_FLOOD_KEY = CROWD_KEY + 1
PACKET_BYTES = 100  # Of every packet of the crowd or a flood.


def packet_bytes(key: int) -> int:
    """Of every packet for a key that is not a ledger."""
    return PACKET_BYTES + 5 * key * (key in WIDE_KEYS)


def prefix_of(key: int) -> str:
    return f"10.{key >> 8}.{key & 255}.0/24"


def key_of(prefix: str) -> int:
    parts = prefix.split(".")
    return int(parts[1]) << 8 | int(parts[2])


class Recorder:
    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        self.folder = folder
        self.files: dict[str, TextIO] = {}

    def add(self, kind: str, **event: Any) -> None:
        if kind not in self.files:
            self.files[kind] = (self.folder / f"{kind}.jsonl").open("w")
        self.files[kind].write(json.dumps(event, separators=(",", ":")) + "\n")

    def flush(self) -> None:
        for file in self.files.values():
            file.flush()


def open_history(folder: Path) -> History:
    def events(kind: str) -> Iterator[Event]:
        path = folder / f"{kind}.jsonl"
        if path.exists():
            with path.open() as file:
                yield from map(json.loads, file)

    if [setup["version"] for setup in events("setup")] != [VERSION]:
        raise SystemExit(f"{folder} is not a history of version {VERSION}")
    return events
