"""`tallycast apply` and `tallycast join`. The nodes' own files never change, as on hosts that nothing is copied to."""

import re
import shutil
import signal
import socket
import subprocess

from harness import A, B, PROGRAM, V6, Node, eventually, frame_to, router_tables, run, sflow_datagram
from test_keys import problems
from test_rules import flagged, rules

NEW = "203.0.113.0/24"
FLOOD = (10**8, 10**6)
DIRECT, NOT_IN_FORCE = "--without-witnesses", 4
LOGGED = '[actions]\njson_lines = "actions.jsonl"\n'


class Desk:
    """An operator's copy of the cluster's files."""

    def __init__(self, cluster, name="desk"):
        self.dir = cluster.dir.with_name(name)
        self.dir.mkdir()
        for file in ("cluster.toml", "cluster.key", "api-token", "rules.toml"):
            shutil.copy(cluster.dir / file, self.dir)
        self.file, self.rules = self.dir / "cluster.toml", self.dir / "rules.toml"

    def run(self, *arguments, status=0):
        return run(*arguments, "--cluster", self.file, status=status)

    def copy(self, name):
        """Another operator's, which is as up to date as this one."""
        other = Desk(self, name)
        self.push(other)
        return other

    def push(self, cluster):
        for file in self.dir.iterdir():
            shutil.copy(file, cluster.dir / "part")
            (cluster.dir / "part").rename(cluster.dir / file.name)

    def append(self, text):
        self.file.write_text(f"{self.file.read_text()}\n{text}\n")

    def table(self, *prefixes):
        (self.dir / "table").write_text("\n".join(prefixes))
        return "--prefixes", self.dir / "table"

    def await_health(self):
        def is_well():
            text = self.run("status").stdout
            assert "Nothing is wrong" in text, text
            return True

        eventually(is_well)


def revision(node):
    return node.get("/v1/status")["revision"]


def runs(nodes):
    return [node.get("/v1/status")["run"] for node in nodes]


def await_flag(replica, prefix):
    eventually(lambda: replica.publish({prefix: FLOOD}) and prefix in flagged(replica))


def test_rules_reach_nodes_that_run_were_away_or_lost_their_folder(up):
    cluster = up("--aggregators", 1, "--shards", 2)
    desk, (first, away, emptied) = Desk(cluster), cluster.replicas
    desk.rules.write_text(rules())
    said = desk.run("apply", "--dry-run").stdout
    assert "- detect.pps = 0\n  + detect.pps = 2000" in said and "cluster.toml: no change" in said
    assert {revision(node) for node in cluster.nodes} == {0}

    paused = [away, cluster.switches[1], cluster.witnesses[5]]
    for node in paused:
        node.pause()
    emptied.stop()
    shutil.rmtree(emptied.data_dir)
    assert "Not reached" in desk.run("apply").stdout
    for node in paused:
        node.send(signal.SIGCONT)
    emptied.start()
    eventually(lambda: {revision(node) for node in cluster.nodes} == {1})
    await_flag(first, A)
    assert "3 of 3 replicas and 1 of 1 aggregators" in desk.run("reload").stdout
    assert "--overwrite 1" in cluster.run("reload", status=1).stderr

    applied = first.get("/v1/status")["rules"]
    for node in cluster.nodes:
        node.stop()
    emptied.start()
    assert eventually(emptied.get, "/v1/status")["rules"] == applied
    assert "nothing was changed, because two witnesses" in desk.run("apply", status=1).stderr


def test_a_bad_change_is_refused_whole(up):
    cluster = up("--spare-keys", 1, replicas=2)
    desk = Desk(cluster)
    text, taken = desk.file.read_text(), cluster.replicas[1].url.removeprefix("http://")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.2", 0))
        for cause, new_text, new_rules in (
            ("detect.ppps is not a known key", text, rules("ppps = 1")),
            ("holds no tracked prefix", text, rules('[[group]]\nname = "g"\nprefixes = ["10.0.0.0/8"]\npps = 1')),
            ("paths only from its own", text, rules('[actions.script]\npath = "/bin/true"')),
            ("no interface absent0", f'{text}[[input]]\nreplicas = [1]\ninterface = "absent0"', rules()),
            ("cannot listen", f'{text}[[input]]\nreplicas = [1]\nsflow = "%s:%d"' % holder.getsockname(), rules()),
            ("these variables", f'{text}[[variable]]\nname = "more"\nkeys = 1', rules()),
            ("`found` added", re.sub(r"(?m)^identity = .*", "", text), rules()),
            ("Stop it first", text.replace(taken, taken.replace(".1:", ".3:")), rules()),
            ("lacks replica 1", text[: text.rindex("[[replica]]")] + text[text.index("[service]") :], rules()),
        ):
            desk.file.write_text(new_text)
            desk.rules.write_text(new_rules)
            said = desk.run("apply", *desk.table(A, NEW), status=1).stderr
            assert "nothing was changed" in said and cause in said
    assert {revision(node) for node in cluster.nodes} == {0}
    assert cluster.replicas[0].get("/v1/status")["prefix_changes"] == 0
    by_token = {"Authorization": f"Bearer {cluster.token}"}
    for call in ("plan", "commit", "try", "take", "host-files"):
        assert cluster.replicas[0].call(f"/v1/peer/apply/{call}", "x", by_token)[0] == 401
    assert cluster.replicas[0].call("/v1/peer/apply/take", "x")[0] == 409


def test_a_new_table_changes_the_difference_and_lifts_no_ban(up):
    cluster = up(replicas=1)
    (cluster.dir / "rules.toml").write_text(rules(LOGGED))
    cluster.run("reload")
    desk, replica = Desk(cluster), cluster.replicas[0]
    replica.save({A: (1, 1), V6: (3, 3)})
    desk.run("ban", "198.51.100.7")
    desk.rules.write_text(rules(f'[[group]]\nname = "new"\nprefixes = ["{NEW}"]\npps = 3000\n{LOGGED}'))
    said = desk.run("apply", *desk.table(A, NEW)).stdout
    assert f"to add: 1 ({NEW})" in said and f"to retire: 1 ({V6})" in said and f"for a ban: 1 ({B})" in said
    await_flag(replica, NEW)
    assert replica.alerts()[0]["rule"] == "new"
    assert [ban["prefix"] for ban in replica.get("/v1/bans")["bans"]] == ["198.51.100.7/32"]

    desk.run("unban", "198.51.100.7")
    said = desk.run("apply", *desk.table(A, NEW, V6)).stdout
    assert f"to add: 1 ({V6})" in said and f"to retire: 1 ({B})" in said
    cluster.await_totals({A: (1, 1), V6: (3, 3)})


def test_inputs_come_change_and_go_with_no_restart(up):
    cluster = up(replicas=2)
    desk, replica = Desk(cluster), cluster.replicas[1]
    text, before = desk.file.read_text(), runs(cluster.nodes)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter:
        exporter.bind(("127.0.0.1", 0))
        collector = ("127.0.0.2", exporter.getsockname()[1])
        source = router_tables(1, collector)
        for count in (1, 2):
            desk.file.write_text(f"{text}{source}timeout_ms = {count}")
            desk.run("apply")
            eventually(lambda: revision(replica) == count)
            exporter.sendto(sflow_datagram([frame_to(A, 100 + count)], 1), collector)
            eventually(lambda: replica.totals([A])[A][1] == count)
        desk.file.write_text(text)
        assert "- input[0].sflow" in desk.run("apply").stdout
        assert runs(cluster.nodes) == before

        # A host that was away, and cannot open its input, must live to get the next revision.
        replica.stop()
        desk.append(source)
        desk.run("apply")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as holder:
            holder.bind(collector)
            replica.start()
            eventually(lambda: replica.ready() and "An input is not read" in problems(replica))
        eventually(lambda: "An input is not read" not in problems(replica))
        exporter.sendto(sflow_datagram([frame_to(A, 103)], 1), collector)
    cluster.await_totals({A: (306, 3)})


def test_a_new_host_joins_by_the_key_alone_and_takes_over_nodes_with_no_other_restart(up, tmp_path):
    cluster = up("--aggregators", 1, "--switches", 1, "--threshold-pps", 2000, replicas=2)
    desk, first = Desk(cluster), cluster.replicas[0]
    first.save({A: (1, 1)})
    host = tmp_path / "host"
    host.mkdir()
    shutil.copy(cluster.dir / "cluster.key", host)
    witnesses = ",".join(node.url.removeprefix("http://") for node in cluster.witnesses)
    join = ("join", "--key", host / "cluster.key", "--witnesses", witnesses)
    assert "Run `tallycast apply` first" in run(*join, status=1).stderr

    moved = [cluster.switches[0], cluster.witnesses[0], cluster.aggregators[0], cluster.replicas[1]]
    others = [node for node in cluster.nodes if node not in moved]
    before = runs(others)
    for node in moved:
        node.stop()
        old, node.url = node.url.removeprefix("http://"), node.url.replace(".1:", ".3:")
        desk.file.write_text(desk.file.read_text().replace(old, node.url.removeprefix("http://")))
    address = first.url.replace(".1:", ".3:")
    desk.run("ingress", "add", "ams1", address.removeprefix("http://"), "--no-reload")
    entry = {"role": "replica", "id": 2, "pid": 0, "http": address, "argv": [*first.argv[:-1], "ams1"]}
    new = Node({**entry, "data_dir": host, "log": host / "log"}, cluster.token)
    cluster.nodes.append(new)
    cluster.replicas.append(new)
    assert "restart" not in desk.run("apply").stdout
    run(*join)
    assert not (host / "api-token").exists()
    joined = (host / "rules.toml").read_text()
    (host / "rules.toml").write_text(rules(pps=1))
    run("apply", "--dry-run", "--cluster", host / "cluster.toml")
    (host / "rules.toml").write_text(joined)
    for node in (*moved, new):
        node.argv[node.argv.index("--cluster") + 1] = str(host / "cluster.toml")
        node.start()
    desk.await_health()
    # The first host's file lacks the new replica, and has the moved nodes where they were.
    eventually(lambda: "Nothing is wrong" in (text := cluster.run("status").stdout) and "ams1" in text)
    eventually(lambda: cluster.run("alerts", "--replica", "ams1"))
    assert "older than revision" in cluster.run("ingress", "add", "fra1", "127.0.0.1", "--no-reload", status=1).stderr
    cluster.witnesses[1].stop()
    eventually(lambda: new.publish({A: (10, 1)})[0] != 503)
    cluster.await_totals({A: (11, 2)})
    await_flag(first, B)
    assert runs(others[1:]) == before[1:]


def test_tuning_waits_for_a_restart_and_rules_outlast_a_restore_and_a_resharding(up, resume, tmp_path):
    cluster = up(replicas=1)
    desk, replica = Desk(cluster), cluster.replicas[0]
    desk.run("apply")
    desk.run("backup", tmp_path / "backup")
    desk.rules.write_text(rules())
    desk.file.write_text(re.sub(r"witness_log_bytes = ", r"\g<0>1", desk.file.read_text()))
    assert "when you restart them" in desk.run("apply").stdout
    eventually(lambda: "tuning. Restart the node" in problems(replica))
    for switch in cluster.switches:
        switch.restart()
    desk.run("restore", tmp_path / "backup")
    desk.await_health()
    assert "Compared with revision 2:\ncluster.toml: no change\nrules.toml: no" in desk.run("apply", "--dry-run").stdout

    cluster.stop()
    cluster.run("reshard", "--shards", 2)
    await_flag(resume(cluster.dir).replicas[0], A)


def test_a_hosts_edit_changes_nothing_and_the_rules_can_be_changed_without_witnesses(up):
    cluster = up(replicas=1)
    desk, replica = Desk(cluster), cluster.replicas[0]
    desk.run("apply")
    applied = replica.get("/v1/status")["rules"]
    desk.rules.write_text(rules())
    desk.push(cluster)
    replica.restart()
    assert replica.call("/v1/reload", "")[1]["rules"] == applied
    for witness in cluster.witnesses:
        witness.stop()
    assert {node.call("/v1/status", headers=node.headers(""))[0] for node in (*cluster.switches, replica)} == {200}
    assert "1 of 1 replicas use these files" in desk.run("reload", DIRECT).stdout
    for witness in cluster.witnesses:
        witness.start()
    await_flag(replica, A)


def test_rival_commands_never_share_a_revision(up):
    cluster = up(replicas=2)
    desks = [Desk(cluster, f"desk-{number}") for number in range(4)]
    commands = []
    for number, desk in enumerate(desks):
        desk.rules.write_text(rules(pps=1000 + number))
        commands.append(subprocess.Popen([PROGRAM, "apply", "--cluster", desk.file], stdout=subprocess.PIPE, text=True))
    said = [re.findall(r"Applied as revision (\d+)", command.communicate()[0]) for command in commands]
    numbers = sum(said, [])
    assert numbers and len(set(numbers)) == len(numbers)
    eventually(desks[said.index([max(numbers)])].run, "reload")


def test_a_folder_that_has_not_seen_the_latest_change_cannot_undo_it(up):
    cluster = up(replicas=1)
    one, other = Desk(cluster, "one"), Desk(cluster, "other")
    one.rules.write_text(rules(pps=1001))
    one.run("apply")
    other.rules.write_text(rules(pps=1002))
    for options in ([], ["--dry-run"], ["--overwrite", 2]):
        refused = other.run("apply", *options, status=1)
        assert "- detect.pps = 1001" in refused.stdout and "add --overwrite 1" in refused.stderr
    assert "Applied as revision 2" in other.run("apply", "--overwrite", 1).stdout
    assert "add --overwrite 2" in one.run("apply", status=1).stderr

    # A revision that changes neither file, as for a new routing table, undoes nothing and outdates no folder.
    one.rules.write_text(rules(pps=1002))
    one.run("apply")
    other.rules.write_text(rules(pps=1003))
    assert "Applied as revision 4" in other.run("apply").stdout
