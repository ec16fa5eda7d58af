"""What `check` and `apply` accept starts, and what they show is all that changes."""

import re
import shutil
import signal
import tomllib

from harness import eventually
from hosted import hosted, own_network  # noqa: F401
from test_access import bearer
from test_apply import LOGGED, Desk
from test_keys import problems
from test_revoked_tokens import revoke, site  # noqa: F401
from test_rules import rules


def test_the_difference_shows_an_empty_list_and_every_token(up):
    desk = Desk(up(replicas=1))
    desk.rules.write_text(rules("bannable = []"))
    desk.append("".join(f'[[token]]\nname = "t{n}"\nrole = "read"\nsha256 = "{n:064}"\n' for n in range(50)))
    said = desk.run("apply", "--dry-run").stdout
    assert "+ detect.bannable = []" in said and said.count(".sha256") == 50


def test_files_from_which_a_node_could_not_start_are_refused(up):
    cluster = up(replicas=2)
    desk, address = Desk(cluster), cluster.replicas[1].url.removeprefix("http://")
    text = desk.file.read_text()
    desk.file.write_text(text.replace(f'http = "{address}"', f'http = "{address.replace(".1:", ".3:")}"'))
    assert "Stop it first" in desk.run("apply", status=1).stderr
    desk.file.write_text(re.sub(r'data_dir = "witness-2"', "", text))
    assert "data_dir" in desk.run("check", status=1).stderr
    desk.file.write_text(text.replace(address, "0.0.0.0:7400").replace("127.0.0.1", "192.0.2.1"))
    assert "other nodes reach" in desk.run("check", status=1).stderr


def test_a_replica_that_was_away_outlives_a_missing_input_even_with_the_applied_files(up):
    cluster = up(replicas=2)
    away = cluster.replicas[1]
    away.stop()
    cluster.file.write_text(f'{cluster.file.read_text()}\n[[input]]\nreplicas = [1]\ninterface = "absent0"\n')
    cluster.run("apply")
    away.start()
    eventually(lambda: away.ready() and "An input is not read" in problems(away))


def test_a_replica_that_is_no_actor_needs_no_rules_file(hosted):  # noqa: F811
    site = hosted(hosts=4)  # noqa: F811
    (site.dir / "rules.toml").write_text(rules(LOGGED))
    site.push()
    site.run("apply")
    (site.home(4) / "rules.toml").unlink()
    site.run("apply")
    site.replicas[3].restart()


def test_an_actor_whose_host_lacks_the_path_leaves_the_lead_to_the_next(hosted):  # noqa: F811
    site = hosted()  # noqa: F811
    first, lines = site.replicas[0], site.home(2) / "actions.jsonl"
    first.stop(signal.SIGTERM)
    (site.dir / "rules.toml").write_text(rules(LOGGED))
    for host in (2, 3):
        shutil.copy(site.dir / "rules.toml", site.home(host))
    site.run("apply")

    def written():
        return "".join(file.read_text() for file in site.root.glob(f"host-*/{lines.name}"))

    eventually(site.run, "ban", "10.0.0.7")
    eventually(written)
    first.start()
    eventually(lambda: first.ready() and [ban["prefix"] for ban in first.get("/v1/bans")["bans"]] == ["10.0.0.7/32"])
    eventually(site.run, "unban", "10.0.0.7")
    eventually(lambda: '"unban"' in written())


def test_reload_names_a_witness_that_is_silent_but_not_stopped(up):
    cluster = up(replicas=1)
    cluster.witnesses[2].pause()
    said = cluster.run("reload", status=1).stderr
    cluster.witnesses[2].send(signal.SIGCONT)
    assert "witness 2" in said


def test_apply_passes_over_replicas_that_are_cut_off(hosted):  # noqa: F811
    site = hosted(hosts=4)  # noqa: F811
    cut = [f"ip daddr {node.url[8:].partition(':')[0]} udp dport {site.port(node)}" for node in site.replicas[:3]]
    with site.dropping(*cut):
        for replica in site.replicas[:3]:
            eventually(lambda: (replica.get("/v1/status")["age_ms"] or 9999) > 3000)
        site.run("apply")


def test_a_revoked_tokens_connections_give_up_their_places(site):  # noqa: F811
    cluster, desk, token = site
    switch = cluster.switches[1]
    switch.argv = ["prlimit", "--nofile=256", *switch.argv]
    switch.restart()

    def poll(connection):
        connection.request("GET", "/v1/status", headers=bearer(token))
        response = connection.getresponse()
        response.read()
        return response.status

    eventually(switch.get, "/v1/status")
    held = []
    while poll(connection := switch.connect()) == 200:
        held.append(connection)
    revoke(desk)
    assert {poll(connection) for connection in held} == {401}
    assert switch.call("/v1/status")[0] == 200


def test_a_running_replica_is_not_moved_by_files_that_were_copied_first(up):
    cluster = up(replicas=2)
    address = cluster.replicas[1].url.removeprefix("http://")
    cluster.file.write_text(cluster.file.read_text().replace(address, address.replace(".1:", ".3:")))
    assert "Stop it first" in cluster.run("apply", status=1).stderr


def test_status_names_a_replica_that_runs_by_other_rules(up):
    cluster = up(replicas=2)
    (cluster.dir / "rules.toml").write_text(rules())
    cluster.replicas[1].restart()
    assert "replica 1: Other nodes have other rules" in cluster.run("status", status=1).stdout


def test_status_takes_no_node_for_another(up):
    cluster = up(replicas=2)
    desk, (alive, dead) = Desk(cluster), (f'http = "{node.url[7:]}"' for node in cluster.replicas)
    cluster.replicas[1].stop()
    desk.file.write_text(desk.file.read_text().replace(dead, alive))
    assert "is another node" in desk.run("status", status=1).stdout
    desk.run("status", "--replica", 1, status=1)


def test_the_old_process_of_a_replica_that_was_moved_stops(up):
    cluster = up(replicas=2)
    old, desk = cluster.replicas[1], Desk(cluster)
    address = tomllib.loads(desk.file.read_text())["replica"][1]["address"]
    desk.file.write_text(desk.file.read_text().replace(address, address.replace(".1:", ".3:")))
    old.pause()
    desk.run("apply")
    old.send(signal.SIGCONT)
    eventually(old.gone)
