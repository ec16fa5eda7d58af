"""An operator who bans and unbans by hand under the faults, and the check that no confirmed order is undone."""

import asyncio
import contextlib
import json
import random
from collections.abc import Iterator

from bans import BY_HAND
from clients import NO_ANSWER, Clients, Connection
from exactness import Facts, Finding
from record import History


async def give_forever(clients: Clients, seed: int) -> None:
    """One order at a time. Each is followed by the lists of two replicas."""
    choices = random.Random(seed)
    while True:
        verb, prefix = choices.choice(("ban", "unban")), choices.choice(BY_HAND)
        first, *others = choices.choices(clients.cluster.replicas, k=3)
        with contextlib.closing(Connection(first, clients.token)) as connection:
            facts, answer = await connection.call(f"/v1/{verb}", json.dumps({"prefix": prefix}))
        in_force = "is in force" in answer.get("error", "")
        clients.recorder.add("order", **facts, ban=verb == "ban", prefix=prefix, in_force=in_force)
        for node in others:
            facts, answer = await clients.call(node, "/v1/bans")
            if facts["status"] == 200 and answer["fresh"]:
                clients.recorder.add("fresh_bans", **facts, prefixes=[ban["prefix"] for ban in answer["bans"]])
            await asyncio.sleep(0.4)


def check_orders(history: History, _: Facts) -> Iterator[Finding]:
    """A fresh list shows the last confirmed order, or one with an unknown outcome that may have taken effect since."""
    for prefix in BY_HAND:
        possible, on_their_way = {False}, set()
        orders = [order for order in history("order") if order["prefix"] == prefix]
        for event in sorted([*orders, *history("fresh_bans")], key=lambda it: it["t0"]):
            if "prefixes" in event:
                if (banned := prefix in event["prefixes"]) not in possible | on_their_way:
                    state = "banned" if banned else "free"
                    yield Finding("P11 order stands", event["t0"], f"{prefix} is {state} at replica {event['replica']}")
            elif event["status"] == 200:
                possible = {event["ban"]}
            elif event["status"] in (504, NO_ANSWER):
                (possible if event["in_force"] else on_their_way).add(event["ban"])
