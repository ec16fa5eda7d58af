"""What an operator edits in the cluster file is kept, or is refused with the cause."""

import shutil

from harness import A, eventually


def test_a_ban_outlasts_its_actors_folder_however_few_keys_the_actions_have(up, resume):
    cluster = up(replicas=1)
    cluster.stop()
    for node in cluster.nodes:
        shutil.rmtree(node.data_dir)
    text = cluster.file.read_text().replace("keys = 16384", "keys = 100").replace("identity =", "#")
    cluster.file.write_text(text)
    (cluster.dir / "rules.toml").write_text('version = 1\n[actions]\njson_lines = "actions.jsonl"\n')
    cluster.run("check")
    actor = resume(cluster.dir).replicas[0]
    actor.save({A: (1, 1)})
    cluster.run("ban", "192.0.2.7")
    actor.stop()
    shutil.rmtree(actor.data_dir)
    actor.start()
    eventually(lambda: [ban["prefix"] for ban in actor.get("/v1/bans")["bans"]] == ["192.0.2.7/32"])


def test_up_keeps_an_http_address_that_was_edited(up, resume):
    cluster = up(replicas=1)
    cluster.stop()
    old = cluster.replicas[0].url.removeprefix("http://")
    new = old.replace("127.0.0.1", "127.0.0.2")
    cluster.file.write_text(cluster.file.read_text().replace(f'http = "{old}"', f'http = "{new}"'))
    assert resume(cluster.dir).replicas[0].url == f"http://{new}"
