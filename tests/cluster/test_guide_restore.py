"""The guide's `back_up` and `restore` when a step fails, on stand-ins for hosts. The witnesses do not run."""

import re
import subprocess
from pathlib import Path

import pytest

GUIDE = Path(__file__).resolve().parents[2] / "docs/deploy.md"
HOSTS = """
declare -A NODES=([a]="witness@0 replica@0" [b]="witness@1" [c]="witness@2 switch@0" [d]="replica@1")
ssh() { [[ $* != $FAILS ]] && bash -c "${*:2}"; }
systemctl() { echo "$*" >>calls; }
export -f systemctl
folder_of() { echo "witness-${1#*@}"; }
start_on() { cat data/witness-?/restored >marks; }
wait_until_healthy() { :; }
"""


class Hosts:
    def __init__(self, root):
        self.root = root
        self.folders = [root / f"data/witness-{witness}" for witness in range(3)]
        for folder in (root / "cluster", *self.folders):
            folder.mkdir(parents=True)

    def save(self, text):
        for folder in self.folders:
            (folder / "checkpoint").write_text(text)
            (folder / f"log-{text}").write_text(text)

    def saved(self, pattern="witness-?"):
        return [sorted(file.read_text() for file in it.iterdir()) for it in sorted(self.root.glob(f"data/{pattern}"))]

    def succeeds(self, command, fails=""):
        """Each `ssh` whose arguments match the pattern `fails` does nothing."""
        functions = re.findall(r"^(?:back_up|restore)\(\) \{$.*?^\}$", GUIDE.read_text(), re.MULTILINE | re.DOTALL)
        script = "\n".join([f"FAILS='{fails}'", HOSTS, *functions, command]).replace("/var/lib/tallycast", "data")
        return subprocess.run(["bash", "-c", script], cwd=self.root).returncode == 0


@pytest.fixture
def hosts(tmp_path):
    """They have a backup of "old", and hold "new"."""
    made = Hosts(tmp_path)
    made.folders[1].rename(tmp_path / "disk")
    made.folders[1].symlink_to(tmp_path / "disk")
    made.save("old")
    assert made.succeeds("back_up first")
    made.save("new")
    (tmp_path / "calls").unlink()
    return made


def test_a_restore_keeps_the_folders_in_place_and_leaves_no_mark_for_a_later_release(hosts):
    places = [folder.stat().st_ino for folder in hosts.folders]
    assert hosts.succeeds("restore first", fails="root@d *")
    marks = (hosts.root / "marks").read_text().split()
    assert len(marks) == 3 and len(set(marks)) == 1
    assert hosts.saved() == [["old", "old"]] * 3
    assert hosts.saved("*.before-restore-*") == [["new", "new", "old"]] * 3
    assert [folder.stat().st_ino for folder in hosts.folders] == places


@pytest.mark.parametrize("fails", ["root@b systemctl stop *", "root@b *before-restore*"])
def test_a_restore_that_fails_starts_nothing_and_can_be_repeated(hosts, fails):
    assert not hosts.succeeds("restore first", fails)
    assert not (hosts.root / "marks").exists()
    assert hosts.saved("witness-1") == [["new", "new", "old"]]
    assert hosts.succeeds("restore first")
    assert hosts.saved() == [["old", "old"]] * 3


def test_a_restore_from_a_broken_backup_stops_nothing(hosts):
    (hosts.root / "first/witness@2.tar").write_bytes(b"")
    assert not hosts.succeeds("restore first")
    assert not (hosts.root / "calls").exists()


def test_a_backup_that_fails_gets_no_name_and_leaves_its_witness_running(hosts):
    assert not hosts.succeeds("back_up second", fails="root@b tar *")
    assert not (hosts.root / "second").exists()
    assert (hosts.root / "calls").read_text().endswith("start tallycast-witness@1\n")


def test_a_backup_overwrites_no_other(hosts):
    before = (hosts.root / "first/witness@0.tar").read_bytes()
    assert not hosts.succeeds("back_up first")
    assert (hosts.root / "first/witness@0.tar").read_bytes() == before
