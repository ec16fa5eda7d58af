"""Promise: a shard that is down delays no call whose keys lie elsewhere (docs/shards.md).

Trigger: 700 clients each publish once a second to shard 1, whose witnesses die.
Result: their waiting calls take all 512 places, and publishes to the healthy shard 0 are refused.
With --control the witnesses live.
"""

import asyncio
import json
import multiprocessing

from nodes import P, isolated, now, sleep
from saving_steps import CONTROL, verdict
from shards_rig import SECOND_SHARD, two_shards

CLIENTS = 700


async def client(c, delay):
    body = json.dumps({"counts": [{"prefix": P(999), "bytes": 1, "packets": 1}]})
    head = f"POST /v1/publish HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(body)}"
    await asyncio.sleep(delay)
    reader, writer = await asyncio.open_connection("127.0.0.1", c.port(("replica", 0)))
    for _ in range(8):
        began = now()
        writer.write(f"{head}\r\n\r\n{body}".encode())
        answer = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(answer.split(b"content-length:")[1].split()[0]))
        await asyncio.sleep(began + 1 - now())


async def clients(c):
    await asyncio.gather(*(client(c, nth / CLIENTS) for nth in range(CLIENTS)))


def main(root):
    c = two_shards(root).up()
    load = multiprocessing.Process(target=lambda: asyncio.run(clients(c)))
    load.start()
    sleep(3)
    if not CONTROL:
        c.kill(*SECOND_SHARD)
    began, refused = now(), []
    while now() < began + 4:
        code, answer = c.call(("replica", 0), "/v1/publish", {"counts": [{"prefix": P(1), "bytes": 1, "packets": 1}]})
        if code != 200:
            refused.append((now() - began, code, answer.get("error")))
        sleep(0.02)
    load.join()
    assert load.exitcode == 0, "the clients failed"
    got = f"{len(refused)} from {refused[0][0]:.1f} to {refused[-1][0]:.1f} s: {refused[0][1:]}" if refused else "none"
    return verdict(refused, f"expected no refusal in the healthy shard, got {got}")


isolated(main)
