"""Times publishes and reads over HTTP, from Python and by command, and checks every total.

Usage: thin_calls.py PROGRAM [updates] [sums]. bench/micro/calls.cpp does the same for C++ and C.
"""

import http.client
import os
import random
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python"))
import tallycast  # noqa: E402

MILLION = 1_000_000
# A node that does not take a read whole takes this many keys.
PART = 16_384
CLUSTER = """version = 2
key_file = "cluster.key"
variable = [{{name = "keys", keys = 2000000}}]
switch = [{{address = "{host}:7500"}}]
aggregator = [{{address = "{host}:7530"}}]
replica = [{{address = "{host}:7520", http = "{host}:7520", takes = "{takes}"}}]
"""
WITNESS = '[[witness]]\naddress = "{host}:751{id}"\ndata_dir = "witness-{id}"\n'


def insist(call: Callable[..., Any], *arguments: object) -> Any:
    for _ in range(3000):
        try:
            return call(*arguments)
        except tallycast.Unavailable:
            time.sleep(0.01)
    raise TimeoutError(call)


def times_ms(
    count: int, most_pause_s: float, call: Callable[[], Any], check: Callable[[Any], bool] = lambda _: True
) -> str:
    """The median and the worst."""
    times = []
    for _ in range(count):
        time.sleep(random.uniform(0, most_pause_s))
        began = time.perf_counter()
        result = call()
        times.append(1000 * (time.perf_counter() - began))
        assert check(result)
        del result
    return f"{statistics.median(times):.{2 if count > 3 else 0}f}/{max(times):.0f}"


def measure(program: str, host: str, token: str) -> str:
    url = f"http://{host}:7520"
    variable = tallycast.Client(url, token).variable("keys")
    counts = {key: (random.randrange(10**9), random.randrange(10**6)) for key in range(MILLION)}
    for first in range(0, MILLION, 10_000):
        insist(variable.publish, {key: counts[key] for key in range(first, first + 10_000)})
    time.sleep(1)

    def in_python(keys: Sequence[int]) -> Any:
        try:
            return variable.read(keys).totals
        except tallycast.Error:
            totals: dict[int, tuple[int, int]] = {}
            for at in range(0, len(keys), PART):
                totals |= insist(variable.read, keys[at : at + PART]).totals
            return totals

    def command(*words: str) -> bytes:
        environment = os.environ | {"TALLYCAST_URL": url, "TALLYCAST_TOKEN": token}
        return subprocess.run([program, "variables", *words], env=environment, capture_output=True).stdout

    def by_command() -> bytes:
        parts = (f"{at}-{min(at + PART, MILLION) - 1}" for at in range(0, MILLION, PART))
        return command("read", "keys", f"0-{MILLION - 1}") or b"".join(command("read", "keys", part) for part in parts)

    def is_printed(text: bytes) -> bool:
        words = text.split()
        return list(zip(map(int, words[1::4]), map(int, words[2::4]), strict=True)) == list(counts.values())

    connection = http.client.HTTPConnection(host, 7520)

    def over_http(path: str, body: str | None = None) -> bool:
        connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
        answer = connection.getresponse()
        return bool(answer.read()) and answer.status == 200

    one = f'{{"counts": [{{"key": {MILLION}, "bytes": 64, "packets": 1}}]}}'
    figures = {
        "publish: HTTP": times_ms(50, 0.01, lambda: over_http("/v1/publish?variable=keys", one), bool),
        "Python": times_ms(50, 0.01, lambda: variable.publish({MILLION: (64, 1)})),
        "command": times_ms(10, 0.01, lambda: command("publish", "keys", f"{MILLION}:64:1")),
        "1 key: HTTP": times_ms(100, 0, lambda: over_http("/v1/totals?variable=keys&keys=7"), bool),
        "Python ": times_ms(100, 0, lambda: in_python([7]), lambda totals: bool(totals == {7: counts[7]})),
        "a million: Python": times_ms(2, 0.4, lambda: in_python(range(MILLION)), lambda totals: bool(totals == counts)),
        "command ": times_ms(2, 0.4, by_command, is_printed),
    }
    assert in_python([MILLION]) == {MILLION: (64 * 110, 110)}
    return ", ".join(f"{name.strip()} {figure}" for name, figure in figures.items())


def run(program: str, takes: str, folder: Path) -> None:
    host, file = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}.1", folder / "cluster.toml"
    file.write_text(
        CLUSTER.format(host=host, takes=takes) + "".join(WITNESS.format(host=host, id=id) for id in range(3))
    )
    (folder / "cluster.key").write_text(secrets.token_hex(32))
    argv = [program, "tokens", "add", "app", "--role", "publish", "--cluster", str(file)]
    token = subprocess.check_output(argv, stderr=subprocess.DEVNULL)
    quiet: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    nodes = [
        subprocess.Popen([program, role, "--cluster", file, "--id", str(id)], **quiet)
        for role, id in [("replica", 0), ("aggregator", 0), ("switch", 0), *(("witness", id) for id in range(3))]
    ]
    try:
        subprocess.check_call([program, "found", "--cluster", file], **quiet)
        print(takes, "ms, median/worst:", measure(program, host, token.decode().strip()), flush=True)
    finally:
        for node in nodes:
            node.kill()
            node.wait()


if __name__ == "__main__":
    for takes in sys.argv[2:] or ["updates", "sums"]:
        with tempfile.TemporaryDirectory() as folder:
            run(sys.argv[1], takes, Path(folder))
