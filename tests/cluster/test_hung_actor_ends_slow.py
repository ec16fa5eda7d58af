"""An actor whose threads are stuck in its disk still follows a restore, and still stops."""

import signal

from harness import A, eventually
from sick_disk import HUNG, SickDisk
from test_apply import await_flag
from test_rules import rules


def stuck_actor(up, tmp_path):
    cluster = up(replicas=1, rules=rules())
    actor = cluster.replicas[0]
    SickDisk(actor, tmp_path).become(HUNG)
    cluster.run("backup", tmp_path / "backup")
    await_flag(actor, A)
    eventually(lambda: list(actor.data_dir.glob("attacks*")))
    return cluster, actor


def test_it_starts_again_after_a_restore(up, tmp_path):
    cluster, _ = stuck_actor(up, tmp_path)
    cluster.run("restore", tmp_path / "backup")
    cluster.await_totals({A: (0, 0)})


def test_the_drafts_of_a_killed_actor_are_removed(up, tmp_path):
    _, actor = stuck_actor(up, tmp_path)
    drafts = eventually(lambda: list(actor.data_dir.glob("attacks.*.new")))
    actor.restart()
    await_flag(actor, A)
    eventually(lambda: not any(draft.exists() for draft in drafts))


def test_it_exits_on_sigterm(up, tmp_path):
    _, actor = stuck_actor(up, tmp_path)
    actor.stop(signal.SIGTERM)
    assert actor.process.returncode == 0
