"""Promises Y11 and S6: a retired replica saves its last counts and stops, and held counts are kept for later.
Trigger: a replica is retired by `apply` while two witnesses of shard 1 are down for 70 s. The control retires none.
Result: both commands exit with 0, and one says that its counts stay. It gives up after 20 s, and they are lost.
"""
import socket
from time import sleep

from operator_rig import CONTROL, LAST, Site, main, until
from packets import frame, sflow

INPUT = '\n[[input]]\nreplicas = [3]\nsflow = "127.0.0.4:6343"\nexporter_hold_ms = 0\n'


def case():
    site = Site("--shards", 2, hosts=4, loopback=True, begin=False)
    site.file.write_text(site.file.read_text() + INPUT)
    site.begin()
    router = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

    def send(numbers):
        for number in numbers:
            router.sendto(sflow(number, 10, frame("10.0.63.7", 100)), ("127.0.0.4", 6343))
            sleep(0.01)

    send(range(1, 11))
    assert until(lambda: site.total("replica@0", LAST) == 100, 10), "the first samples were not counted"
    site.kill("witness@4", "witness@5")
    sleep(2)
    send(range(11, 111))
    if not CONTROL:
        site.do("ingress", "retire", 3, "--no-reload", ok=True)
    done = site.do("apply")
    sleep(70)
    site.start("witness@4", "witness@5")
    site.wait()
    until(lambda: site.total("replica@0", LAST) == 1100, 10)
    print(site.log("replica@3")[-400:])
    total = site.total("replica@0", LAST)
    assert isinstance(total, int), total
    return total != 1100, f"expected 1100 packets; apply exited with {done.returncode}, and the fresh total is {total}"


main(case)
