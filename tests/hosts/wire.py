"""Carries the IP packets that leave one region to the others, late, and loses a few. The kernel may lack netem."""

import contextlib
import os
import random
import select
import time
from collections import deque
from dataclasses import dataclass, field

DESTINATION_NET = slice(16, 19)


@dataclass
class Way:
    """To one region's tunnel device."""

    tunnel: int
    delay_s: float
    queue: deque[tuple[float, bytes]] = field(default_factory=deque)


def carry(tunnel: int, ways: dict[bytes, Way], loss: float) -> None:
    """Never returns. `ways` are by the first three bytes of an address."""
    # Nodes have threads in real time, and a path that waits for a core is longer than it is declared to be.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    os.set_blocking(tunnel, False)
    while True:
        due = min((way.queue[0][0] for way in ways.values() if way.queue), default=None)
        select.select([tunnel], [], [], None if due is None else max(due - time.monotonic(), 0))
        with contextlib.suppress(BlockingIOError):
            while packet := os.read(tunnel, 2048):
                if (way := ways.get(packet[DESTINATION_NET])) and random.random() >= loss:
                    way.queue.append((time.monotonic() + way.delay_s, packet))
        for way in ways.values():
            while way.queue and way.queue[0][0] <= time.monotonic():
                os.write(way.tunnel, way.queue.popleft()[1])
        # Waking for each packet would cost more than the nodes do.
        time.sleep(0.001)
