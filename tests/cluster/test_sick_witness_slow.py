"""A witness that cannot write counts as missing, and the other two go on."""

import socket
import time
import tomllib

from harness import A, eventually
from sick_disk import FULL, HUNG, SOUND, SickDisk
from test_lost_site import has_outlived


def save(cluster):
    eventually(lambda: cluster.replicas[0].publish({A: (100, 1)})[0] != 503)


def test_either_other_witness_restarts_beside_a_hung_disk_and_the_third_returns_once_it_can_write(up, tmp_path):
    cluster = up(replicas=1)
    *sound, sick = cluster.witnesses
    disk = SickDisk(sick, tmp_path)
    eventually(sick.ready)
    disk.become(HUNG)
    for witness in sound:
        eventually(lambda: all(map(has_outlived, sound)))
        witness.restart()
        save(cluster)
    disk.become(SOUND)
    eventually(sick.ready)
    sound[0].stop()
    save(cluster)
    cluster.await_totals({A: (300, 3)})


def test_a_start_on_a_full_disk_leaves_the_seal(up, tmp_path):
    cluster = up(replicas=1)
    *sound, sick = cluster.witnesses
    disk = SickDisk(sick, tmp_path)
    eventually(sick.ready)
    sick.stop()
    eventually(lambda: all(map(has_outlived, sound)))
    disk.become(FULL)
    sick.start(environment=disk.environment)
    assert sick.process.wait(30) == 1
    sound[0].restart()
    save(cluster)
    cluster.await_totals({A: (100, 1)})


def test_a_dead_witness_is_outlived_early_though_its_host_refuses_no_datagram(up):
    cluster = up(replicas=1)
    *sound, dead = cluster.witnesses
    host, port = tomllib.loads(cluster.file.read_text())["witness"][2]["address"].split(":")
    dead.stop()
    with socket.socket(type=socket.SOCK_DGRAM) as mute:
        mute.bind((host, int(port)))
        began = time.monotonic()
        eventually(lambda: all(map(has_outlived, sound)))
    assert time.monotonic() - began < 9, "they waited as for a silent host"
