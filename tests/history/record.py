"""A history on disk: one file of JSON lines for each kind of event. Times are seconds on the monotonic clock."""

import ipaddress
import json
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import Any, TextIO

Event = dict[str, Any]
History = Callable[[str], Iterable[Event]]  # The events of one kind, in the order in which they ended.

VERSION = 8

# Keys are numbered, and each stands for one /29. Floods and then ledgers follow these.
TOPICS = 16
SHARED_KEY = 0
WIDE_KEYS = range(1, 257)
CROWD_KEY = WIDE_KEYS.stop
WANDERING_KEY = CROWD_KEY + 2
SPRAY_KEYS = range(2048, 34048)
FIRST_FLOOD_KEY = SPRAY_KEYS.stop
MOST_KEYS = 1 << 17
PACKET_BYTES = 100  # Of every packet of the crowd, a spray or a flood.

# The rules.
HOLD_S = 0.5
CONFIRM_S = 1
LINGER_S, FLOWS_LINGER_S = 4, 7  # The least that sFlow allows, and the routers of the features.
ALLOWED_KEY = CROWD_KEY + 1


def packet_bytes(key: int) -> int:
    """Of every packet for a key that is not a ledger."""
    return PACKET_BYTES + 5 * key * (key in WIDE_KEYS)


def topic_of(key: int) -> int:
    """The first keys lie side by side, so that they fill blocks. The others are dealt over the topics in turn."""
    return key * TOPICS // SPRAY_KEYS.start if key < SPRAY_KEYS.start else key % TOPICS


def shard_of(key: int, shards: int) -> int:
    return topic_of(key) * shards // TOPICS


def twin_of(key: int) -> int:
    """A ledger has two keys, an even one and the next. They are in two topics of one shard."""
    return key ^ 1


def address_of(key: int) -> int:
    return 10 << 24 | topic_of(key) << 20 | key << 3


@cache
def prefix_of(key: int) -> str:
    return f"{ipaddress.IPv4Address(address_of(key))}/29"


def host_of(key: int, host: int) -> str:
    return f"{ipaddress.IPv4Address(address_of(key) | host)}/32"


@cache
def key_of(prefix: str) -> int:
    return int(ipaddress.IPv4Network(prefix).network_address) >> 3 & MOST_KEYS - 1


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
