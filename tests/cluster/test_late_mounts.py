"""A witness that starts before its disk is mounted leaves a folder under the mount point."""

import ctypes
import subprocess

import pytest
from harness import A, eventually


@pytest.fixture
def mount():
    """Binds one folder over another, where only this test sees it."""
    new_mounts = 0x20000
    if ctypes.CDLL(None).unshare(new_mounts) != 0 or subprocess.run(["mount", "--make-rprivate", "/"]).returncode != 0:
        pytest.skip("needs a mount namespace of its own")
    return lambda disk, point: subprocess.run(["mount", "--bind", disk, point], check=True)


def unmount(point):
    subprocess.run(["umount", "--lazy", point], check=True)


def start_without_disk(witness, disk):
    witness.stop()
    witness.data_dir.rename(disk)
    witness.start()
    eventually(witness.ready)


def assert_refuses_folder(witness):
    witness.stop()
    unmount(witness.data_dir)
    witness.start()
    eventually(lambda: witness.gone() or witness.ready())
    assert witness.gone() and "Mount that disk" in witness.log.read_text()
    assert (witness.data_dir / "checkpoint").exists()


def test_the_folder_under_a_late_mount_never_passes_for_the_real_one(mount, up, tmp_path):
    cluster, disk = up(replicas=1), tmp_path / "disk"
    witness = cluster.witnesses[0]
    start_without_disk(witness, disk)
    mount(disk, witness.data_dir)
    eventually(witness.gone)
    witness.start()
    eventually(witness.ready)
    cluster.replicas[0].save({A: (700, 7)})
    assert_refuses_folder(witness)
    mount(disk, witness.data_dir)
    witness.start()
    eventually(witness.ready)
    unmount(witness.data_dir)
    eventually(witness.gone)
    assert not (disk / "covered").exists()


def test_the_folder_under_a_new_disk_is_refused_too_until_the_operator_asks_for_it(mount, up, tmp_path):
    witness, disk = up(replicas=1).witnesses[0], tmp_path / "disk"
    disk.mkdir()
    mount(disk, witness.data_dir)
    eventually((disk / "checkpoint").exists)
    assert_refuses_folder(witness)
    (witness.data_dir / "covered").unlink()
    witness.start()
    eventually(witness.ready)


def test_a_folder_that_is_moved_away_is_not_marked(up, tmp_path):
    witness = up(replicas=1).witnesses[0]
    moved = witness.data_dir.rename(tmp_path / "moved")
    eventually((witness.data_dir / "checkpoint").exists)
    assert not (moved / "covered").exists()
