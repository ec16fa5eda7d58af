"""Two witnesses outlive the third."""

import re
import shutil
import socket

from harness import A, eventually


def has_outlived(witness):
    return witness.ready() and "either may restart" in " ".join(witness.get("/v1/status")["problems"])


def move_last_witness(cluster):
    with socket.socket(type=socket.SOCK_DGRAM) as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    before, heading, after = cluster.file.read_text().rpartition("[[witness]]")
    after, moved = re.subn(r'(address = "[\d.]+):\d+', rf"\1:{port}", after, count=1)
    assert heading and moved
    cluster.file.write_text(before + heading + after)


def test_the_survivors_restart_with_any_disk_and_take_in_a_replacement(up):
    cluster = up(replicas=1)
    replica, (first, second, lost) = cluster.replicas[0], cluster.witnesses
    saved = 0

    def restart(witnesses, emptied):
        nonlocal saved
        eventually(lambda: all(map(has_outlived, (first, second))) and replica.fresh())
        eventually(lambda: replica.publish({A: (100, 1)})[0] != 503)
        saved += 1
        cluster.await_totals({A: (100 * saved, saved)})
        for witness in witnesses:
            witness.stop()
        for witness in emptied:
            shutil.rmtree(witness.data_dir)
        for witness in witnesses:
            witness.start()

    lost.stop()
    restart([first], emptied=[first])
    restart([second], emptied=[second])
    eventually(second.ready)
    move_last_witness(cluster)
    restart([first, second], emptied=[])
    restart([*cluster.switches, replica], emptied=[lost])
    lost.start()
    eventually(lambda: all(witness.ready() for witness in cluster.witnesses))
    first.stop()
    replica.restart()
    cluster.await_totals({A: (400, 4)})
