"""A witness that starts before its disk is mounted leaves a folder under the mount point."""

from harness import A, eventually


def swap(witness):
    """Does what mounting or unmounting its disk would."""
    other, aside = witness.data_dir.with_suffix(".hidden"), witness.data_dir.with_suffix(".aside")
    other.mkdir(exist_ok=True)
    witness.data_dir.rename(aside)
    other.rename(witness.data_dir)
    aside.rename(other)


def restart(nodes, swapped):
    for node in nodes:
        node.stop()
    for witness in swapped:
        swap(witness)
    for node in nodes:
        node.start()


def test_the_folders_under_late_mounts_never_pass_for_the_real_ones(up):
    cluster = up(replicas=1)
    replica = cluster.replicas[0]
    for witness in 2 * cluster.witnesses[:1] + 2 * cluster.witnesses[1:2]:
        restart([witness], [witness])
        eventually(witness.ready)
    replica.save({A: (700, 7)})
    marks = replica.data_dir / "marks"
    before = eventually(lambda: marks.exists() and marks.read_bytes())
    eventually(lambda: marks.read_bytes() != before)

    restart(cluster.nodes, cluster.witnesses)
    eventually(lambda: "saved updates may be lost" in cluster.run("status", status=1).stdout)
    assert replica.read([A])[0] == 503
    restart(cluster.witnesses, cluster.witnesses)
    cluster.await_totals({A: (700, 7)})
