"""Random changes, old copies, restarts, restores and disk faults, against a model of the tokens and rules in force."""

import hashlib
import os
import random
import shutil

import pytest
from harness import as_snapshot, eventually, run
from hosted import await_ready, hosted, own_network  # noqa: F401
from test_revoked_tokens import add_token, takers
from test_rules import rules

SEEDS = [int(seed) for seed in os.environ.get("TALLYCAST_SEEDS", "1 2").split()]


class Trial:
    """The operator's folder is always right, and every other copy is old. Only its changes enter the model."""

    def __init__(self, site, seed):
        self.site, self.random = site, random.Random(seed)
        self.live, self.revoked, self.copies = {}, [], []
        self.edit_limit()
        self.add()

    def fresh_path(self):
        return self.site.root / f"copy-{self.random.getrandbits(40)}"

    def save_copy(self):
        self.copies.append(shutil.copytree(self.site.dir, self.fresh_path()))

    def edit_limit(self):
        self.rules = rules(pps=self.random.randrange(1000, 10**9))
        (self.site.dir / "rules.toml").write_text(self.rules)

    def edit_out_a_token(self):
        if not self.live:
            self.add()
        self.save_copy()
        name = self.random.choice(sorted(self.live))
        self.site.run("tokens", "remove", name)
        self.revoked.append(self.live.pop(name))

    def any_node(self):
        return self.random.choice(self.site.switches + self.site.replicas)

    def push(self, folder, names):
        for host in self.random.sample(self.site.hosts, self.random.randint(1, 3)):
            for name in names:
                shutil.copy(folder / name, self.site.home(host))
        for node in self.site.nodes:
            node.call("/v1/reload", "")

    def add(self):
        name = f"t{len(self.live) + len(self.revoked)}"
        self.live[name] = add_token(self.site, name)
        self.site.run("apply")

    def revoke(self):
        self.edit_out_a_token()
        self.edit_limit()
        self.site.run("apply")

    def revoke_by_reload(self):
        self.edit_out_a_token()
        self.site.push()
        self.site.run("reload")
        run("apply", "--cluster", self.copies[-1] / "cluster.toml", status=1)
        self.push(self.copies[-1], ["cluster.toml"])
        self.restart()
        self.check()
        self.site.run("apply")

    def revoke_beside_a_failing_disk(self):
        node = self.any_node()
        file = node.data_dir / "applied"
        eventually(file.exists)
        file.unlink()
        file.mkdir()
        self.revoke()
        self.check()
        file.rmdir()
        eventually(file.exists)

    def revoke_and_bring_an_old_folder_back(self):
        node = self.any_node()
        node.stop()
        old = as_snapshot(shutil.copytree(node.data_dir, self.fresh_path()))
        node.start()
        await_ready([node])
        self.revoke()
        node.stop()
        shutil.rmtree(node.data_dir)
        old.rename(node.data_dir)
        node.start()

    def revoke_and_restore(self):
        backup = self.fresh_path()
        self.site.run("backup", backup)
        self.revoke()
        run("restore", backup, "--cluster", self.random.choice(self.copies) / "cluster.toml")

    def push_old_files(self):
        self.revoke()
        self.site.push()
        names = self.random.sample(["cluster.toml", "rules.toml", "cluster.toml.applied"], self.random.randint(1, 3))
        self.push(self.random.choice(self.copies), names)

    def apply_old_files(self):
        self.revoke()
        run("apply", "--cluster", self.random.choice(self.copies) / "cluster.toml", status=1)

    def restart(self):
        self.random.choice(self.site.nodes).restart()

    def lose_a_folder(self):
        node = self.any_node()
        node.stop()
        shutil.rmtree(node.data_dir)
        node.start()

    def check(self):
        nodes, digest = self.site.nodes, hashlib.sha256(self.rules.encode()).hexdigest()
        for token in self.revoked:
            assert not takers(nodes, token)
        await_ready(nodes)
        for token in self.live.values():
            eventually(lambda: len(takers(nodes, token)) == len(nodes))
        assert {eventually(replica.get, "/v1/status")["rules"] for replica in self.site.replicas} == {digest}

    STEPS = [
        add,
        revoke_by_reload,
        revoke_beside_a_failing_disk,
        revoke_and_bring_an_old_folder_back,
        revoke_and_restore,
        push_old_files,
        apply_old_files,
        restart,
        lose_a_folder,
    ]


@pytest.mark.parametrize("seed", SEEDS)
def test_only_the_operators_changes_alter_what_is_in_force(hosted, seed):  # noqa: F811
    trial = Trial(hosted(), seed)
    for step in trial.random.sample(2 * Trial.STEPS, 12):
        print(step.__name__)
        step(trial)
        trial.check()
