"""Times each input at its usual size and at ten times that, and checks every count.

    tests/hosts/isolated.sh /usr/bin/python3 $PWD/tests/cluster/measure_inputs.py /var/tmp/lists [STEP...]

The steps are capture, sflow, files, changes and rules. The folder keeps the generated prefix lists between runs.
"""

import gzip
import multiprocessing
import os
import random
import socket
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness import eventually, exporter_table, frame_to, launch, run, sflow_datagram
from measure_service import prefix, write_list

PREFIXES = 2_000_000
TARGETS = 50_000
SECONDS = 3
SENDERS = 4
IP_BYTES = 46
SAMPLES_IN_DATAGRAM = 8
SAMPLING_RATE = 4096
RULES = "version = 1\n[detect]\npps = 10_000_000\nmin_samples = 1\n"
SFLOW = ("127.0.0.1", 6343)
SFLOW_INPUT = 'sflow = "%s:%d"' % SFLOW + exporter_table(timeout_ms=0)


def list_of(folder, count):
    path = folder / f"{count}.txt"
    if not path.exists():
        write_list(path, count)
        path.with_suffix(".gz").write_bytes(gzip.compress(path.read_bytes(), 1))
    return path


def targets():
    return [prefix(index) for index in random.Random(1).sample(range(PREFIXES), TARGETS)]


def send(out, messages, per_second):
    """Goes round `messages`, a millisecond's worth at a time."""
    start = time.monotonic()
    for step in range(1000 * SECONDS):
        time.sleep(max(0, start + step / 1000 - time.monotonic()))
        for number in range(step * per_second // 1000, (step + 1) * per_second // 1000):
            out.send(messages[number % len(messages)])


@contextmanager
def cluster_with(lists, source, *options):
    """Four replicas, the first of which has this source."""
    folder = Path(f"run-{time.monotonic_ns()}").resolve()
    folder.mkdir()
    cluster = launch(folder, *options, replicas=4, prefixes=list_of(lists, PREFIXES), rules=RULES)
    try:
        cluster.add_input(source)
        yield cluster
    finally:
        cluster.stop()


def cpu_seconds(node):
    return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{node.pid}").glob("task/*/schedstat")) / 1e9


def watched(replica, work):
    """Does the work while reading a total every 5 ms. Gives its time, and what it did to the reads."""
    reads = []
    with ThreadPoolExecutor() as pool:
        start = time.monotonic()
        done = pool.submit(lambda: (work(), time.monotonic()))
        while not done.done():
            before = time.monotonic()
            reads.append((replica.read([prefix(1)])[1]["fresh"], time.monotonic() - before))
            time.sleep(0.005)
    stale, slowest = sum(not fresh for fresh, _ in reads), max(span for _, span in reads)
    return f"{done.result()[1] - start:.2f} s, {stale} of {len(reads)} reads stale, the slowest {1000 * slowest:.0f} ms"


def time_traffic(cluster, open_socket, messages, per_second, weight):
    """`messages` holds pairs: the bytes, and the prefixes that they count for, `weight` packets each."""
    reader, other = cluster.replicas[0], cluster.replicas[-1]
    parts = [messages[i::SENDERS] for i in range(SENDERS)]
    each = per_second // SENDERS
    packets = Counter(name for part in parts for n in range(each * SECONDS) for name in part[n % len(part)][1])
    senders = [
        multiprocessing.Process(target=send, args=(open_socket(), [data for data, _ in part], each)) for part in parts
    ]

    def send_all():
        for sender in senders:
            sender.join()

    cpu, start = cpu_seconds(reader), time.monotonic()
    for sender in senders:
        sender.start()
    reads = watched(reader, send_all)
    cores = (cpu_seconds(reader) - cpu) / (time.monotonic() - start)
    time.sleep(0.2)
    print(f"  {per_second} a second: {reads}, {cores:.2f} core, {reader.metric('traffic_dropped')} dropped")
    assert reader.metric("traffic_matched") == packets.total()
    names = list(packets)
    for first in range(0, len(names), 1000):
        some = {name: packets[name] * weight for name in names[first : first + 1000]}
        assert other.totals(some) == {name: (count * IP_BYTES, count) for name, count in some.items()}


def capture(lists):
    def open_socket():
        out = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        out.bind(("far", 0))
        return out

    subprocess.run("ip link add near type veth peer name far".split(), check=True)
    for name in ("near", "far"):
        subprocess.run(f"ip link set {name} addrgenmode none; ip link set {name} up", shell=True, check=True)
    messages = [(frame_to(name, IP_BYTES), [name]) for name in targets()]
    for per_second in (100_000, 1_000_000):
        with cluster_with(lists, 'interface = "near"') as cluster:
            time_traffic(cluster, open_socket, messages, per_second, 1)


def sflow(lists):
    def open_socket():
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        out.connect(SFLOW)
        return out

    groups = zip(*[iter(targets())] * SAMPLES_IN_DATAGRAM)
    messages = [
        (sflow_datagram([frame_to(name, IP_BYTES) for name in names], SAMPLING_RATE), names) for names in groups
    ]
    for per_second in (2_500, 25_000):
        with cluster_with(lists, SFLOW_INPUT) as cluster:
            time_traffic(cluster, open_socket, messages, per_second, SAMPLING_RATE)


def files(lists):
    for count in (PREFIXES, 10 * PREFIXES):
        for path in (list_of(lists, count), list_of(lists, count).with_suffix(".gz")):
            start = time.monotonic()
            run("init", "--dir", path.name, "--prefixes", path, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
            made = time.monotonic()
            assert f"{count:,}" in run("check", "--cluster", f"{path.name}/cluster.toml").stdout
            print(f"  {path.name}: init {made - start:.2f} s, check {time.monotonic() - made:.2f} s")


def changes(lists):
    for count in (1, 4_000, 40_000):
        with cluster_with(lists, SFLOW_INPUT, "--spare-keys", max(count, 4096)) as cluster:
            names = [f"100.{i >> 8}.{i & 255}.0/24" for i in range(count)]
            Path("more").write_text("\n".join(names))
            replica = cluster.replicas[0]
            print(f"  add {count}:", watched(replica, lambda: cluster.run("prefixes", "add", "--file", "more")))
            parts = [{name: (i, 1) for i, name in enumerate(names[at : at + 1000])} for at in range(0, count, 1000)]
            for part in parts:
                replica.save(part)
            print(f"  retire {count}:", watched(replica, lambda: cluster.run("prefixes", "retire", "--file", "more")))
            for part in parts:
                cluster.await_totals(part)


def rules(lists):
    def groups(count):
        members = ([prefix(i * 190 + j) for j in range(10)] for i in range(count))
        return "".join(
            f'[[group]]\nname = "g{i}"\nprefixes = {names}\npps = 1_000_000\nsum_pps = 2_000_000\n'
            for i, names in enumerate(members)
        )

    everything = '[[group]]\nname = "all"\nprefixes = ["0.0.0.0/0", "::/0"]\npps = 1_000_000\n'
    with cluster_with(lists, SFLOW_INPUT) as cluster:
        replica = cluster.replicas[0]
        for name, text, index, rule in (
            ("1,000 groups", groups(1000), 999 * 190, "g999"),
            ("10,000 groups", groups(10_000), 9999 * 190, "g9999"),
            ("one group of all", everything, 100, "all"),
            ("the same with a sum", everything + "sum_pps = 2_000_000\n", 101, "all"),
        ):
            (cluster.dir.parent / "rules.toml").write_text(RULES + text)
            print(f"  {name}:", watched(replica, lambda: cluster.run("reload")))
            replica.save({prefix(index): (0, 30_000)})
            eventually(
                lambda: (prefix(index), rule) in [(alert["prefix"], alert["rule"]) for alert in replica.alerts()]
            )


if __name__ == "__main__":
    assert os.getpid() == 1, "run this through tests/hosts/isolated.sh"
    subprocess.run("ip link set lo up".split(), check=True)
    for step in (capture, sflow, files, changes, rules):
        if step.__name__ in (sys.argv[2:] or [step.__name__]):
            print(step.__name__, flush=True)
            Path(sys.argv[1]).mkdir(exist_ok=True)
            step(Path(sys.argv[1]))
