"""Promise: a confirmed unban exempts its address from policing for its time, whatever traffic comes (P11, P14).
Trigger: take a backup, unban a policed host that is over its limit, and restore the backup. No node fails.
Result: in some restores the ingress goes by the backup's exemptions for half a second, and polices the host.
With --actors-down, the actors are stopped for the restore, and the drops last until one is back.
The control takes the backup after the unban.
"""

import multiprocessing
import socket
import sys

from actions_rig import CONTROL, replica, run
from ban_site import Site, group
from nodes import sleep

HOST, PPS, SECONDS, ROUNDS = "10.0.2.7", 8000, 3, 25
ACTORS = [replica(i) for i in range(3)] if "--actors-down" in sys.argv else []


def count_passed(count):
    """A socket for one protocol gets only what tc's hook has let through."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)) as port:
        port.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
        port.bind(("mirror3", 0x800))
        while True:
            count.value += port.recv(64)[16:20] == socket.inet_aton(HOST)


def main(root):
    rules = group("acme", "10.0.2.0/24", host_pps=2000, response="police")
    site = Site(root, rules, speakers=(), replicas=8 if ACTORS else 4).up()
    site.must("apply")
    passed = multiprocessing.RawValue("q", 0)
    multiprocessing.Process(target=count_passed, args=(passed,), daemon=True).start()
    sleep(0.5)

    def dropped(meanwhile=lambda: None):
        before = passed.value
        sender = multiprocessing.Process(target=site.send, args=(HOST, PPS, PPS * SECONDS), daemon=True)
        sender.start()
        sleep(0.5)
        meanwhile()
        sender.join()
        sleep(0.5)
        return PPS * SECONDS - (passed.value - before)

    assert dropped() > PPS, "the host is not policed at first"
    if not CONTROL:
        site.must("backup", root / "backup")
    site.must("unban", HOST, "--for", "1h")
    if CONTROL:
        site.must("backup", root / "backup")
    sleep(1.5)
    assert dropped() == 0, "the host loses packets before any restore"
    site.kill(*ACTORS, sig=15)
    losses = []
    # The ingress races with the actors, which write the exemption back.
    while len(losses) < ROUNDS and not any(losses):
        losses.append(dropped(lambda: site.must("restore", root / "backup")))
    site.start(*ACTORS)
    assert site.ready(seconds=20) and site.ban_of(HOST + "/32", "exemptions"), "the exemption is no longer listed"
    return any(losses), f"expected no drop of an exempt host's {PPS * SECONDS} packets; the restores dropped {losses}"


run(main)
