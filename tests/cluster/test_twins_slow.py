"""A router that sends its sFlow to two replicas."""

import shutil
import signal
import time

from harness import eventually
from test_sflow import HOST, LAST, LAST_NET, Router, collecting, flagged  # noqa: F401


def await_settled(cluster):
    def settled():
        statuses = [replica.get("/v1/status") for replica in cluster.replicas[1:]]
        is_in_doubt = any("sflow_shared" in status["detection"]["causes"] for status in statuses)
        return not is_in_doubt and "sends the same samples to replica 1" in " ".join(statuses[1]["problems"])

    eventually(settled)


def alerts_after_absence(cluster, collectors, leave, come_back):
    """Replica 1 is away for long enough that replica 2 takes over. The router is at 0.7 of the limit meanwhile."""
    router = Router(1, collectors[1:])
    with router.playing(HOST, 0.3):
        await_settled(cluster)
        eventually(lambda: all(note(cluster, id).exists() for id in (1, 2)))
    with router.playing(HOST, 0.7):
        leave()
        eventually(lambda: "same samples" not in " ".join(cluster.replicas[2].get("/v1/status")["problems"]))
        come_back()
        await_settled(cluster)
        time.sleep(0.5)
    with router.playing(LAST, 3):
        eventually(lambda: LAST_NET in flagged(cluster.replicas[0]))
    return flagged(cluster.replicas[0]) - {LAST_NET}


def note(cluster, id):
    return cluster.replicas[id].data_dir / "shared-exporters"


def test_a_restart_of_the_replica_that_counts_it_raises_no_alert(collecting):  # noqa: F811
    holder = collecting[0].replicas[1]
    assert alerts_after_absence(*collecting, holder.stop, lambda: (holder.start(), eventually(holder.ready))) == set()


def test_nor_does_a_pause(collecting):  # noqa: F811
    holder = collecting[0].replicas[1]
    assert alerts_after_absence(*collecting, holder.pause, lambda: holder.send(signal.SIGCONT)) == set()


def test_nor_does_a_start_on_an_empty_folder(collecting):  # noqa: F811
    holder = collecting[0].replicas[1]

    def come_back():
        shutil.rmtree(holder.data_dir)
        holder.start()
        eventually(holder.ready)

    assert alerts_after_absence(*collecting, holder.stop, come_back) == set()
