"""What an operator edits in the cluster file is kept, or is refused with the cause."""

import shutil

from harness import A


def test_too_few_keys_for_the_backup_of_bans_fail_the_check_of_a_cluster_that_acts(up, resume):
    cluster = up(replicas=1)
    cluster.stop()
    for node in cluster.nodes:
        shutil.rmtree(node.data_dir)
    text = cluster.file.read_text().replace("keys = 16384", "keys = 100").replace("identity =", "#")
    cluster.file.write_text(text)
    resume(cluster.dir).replicas[0].save({A: (1, 1)})
    (cluster.dir / "rules.toml").write_text('version = 1\n[actions]\njson_lines = "actions.jsonl"\n')
    assert "the backup of bans needs 16384" in cluster.run("check", status=1).stderr


def test_up_keeps_an_http_address_that_was_edited(up, resume):
    cluster = up(replicas=1)
    cluster.stop()
    old = cluster.replicas[0].url.removeprefix("http://")
    new = old.replace("127.0.0.1", "127.0.0.2")
    cluster.file.write_text(cluster.file.read_text().replace(f'http = "{old}"', f'http = "{new}"'))
    assert resume(cluster.dir).replicas[0].url == f"http://{new}"
