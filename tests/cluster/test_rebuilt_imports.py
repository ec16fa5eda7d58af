"""Several commands in the stop of an upgrade, on a host whose file of prefix changes is out of date."""

from harness import A, run
from test_keys import LAST, LAST_TOTALS, old_cluster, renumber


def test_a_reshard_does_not_let_a_renumbering_forget_a_tracked_prefix(tmp_path, resume):
    folder = old_cluster(LAST, tmp_path)
    changes = folder / "prefix-changes.txt"
    whole = changes.read_text()
    changes.write_text(whole[: whole.rindex(f"add {A}")].rpartition("\n")[0] + "\n")
    for shards in (1, 3):
        run("reshard", "--shards", shards, "--cluster", folder / "cluster.toml")
        assert "--trust-change-file" in renumber(folder, status=1).stderr
    changes.write_text(whole)
    resume(folder).stop()
    renumber(folder)
    resume(folder).await_totals({A: LAST_TOTALS[A]})
