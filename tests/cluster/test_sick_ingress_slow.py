"""Routers come and go at an ingress whose own disk hangs or fails."""

from harness import eventually
from sick_disk import FAILING, HUNG, SOUND, SickDisk
from test_sflow import HOST, LAST, LAST_NET, Router, await_owner, collecting, flagged  # noqa: F401
from test_sick_folders_slow import unkept


def test_routers_join_and_leave_an_ingress_with_a_hung_disk(collecting, tmp_path):  # noqa: F811
    cluster, collectors = collecting
    SickDisk(cluster.replicas[2], tmp_path).become(HUNG)
    first, second = Router(1, collectors[2:]), Router(2, collectors[2:], sender="127.0.0.9")
    with first.playing(HOST, 0.3):
        await_owner(cluster, 2, at=[2])
        with second.playing(LAST, 3):
            eventually(lambda: LAST_NET in flagged(cluster.replicas[0]))
        first.collectors = collectors[1:2]
        await_owner(cluster, 1, at=[1])
    eventually(unkept, cluster.replicas[2], "owned-exporters")


def test_the_list_of_exporters_is_stored_once_the_disk_is_sound(collecting, tmp_path):  # noqa: F811
    cluster, collectors = collecting
    sick = cluster.replicas[2]
    disk = SickDisk(sick, tmp_path)
    disk.become(FAILING)
    with Router(1, collectors[2:]).playing(HOST, 0.3):
        eventually(unkept, sick, "owned-exporters")
    disk.become(SOUND)
    eventually(lambda: (sick.data_dir / "owned-exporters").exists() and not unkept(sick, "owned-exporters"))
