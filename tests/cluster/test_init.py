"""`tallycast init` with options that are unusual or mistaken."""

import os
import tomllib

import pytest
from harness import PREFIXES, run


def init(tmp_path, *options, status=None):
    (tmp_path / "list").write_text("\n".join(PREFIXES))
    place = ("--dir", tmp_path / "site", "--prefixes", tmp_path / "list", "--hosts", "127.0.0.1")
    return run("init", *place, *options, status=status)


def test_a_failed_init_can_be_run_again(tmp_path):
    rules = tmp_path / "mine.toml"
    rules.write_text("version = 1\n[detect]\npps = 1234\n")
    init(tmp_path, "--rules", rules, "--replicas", "1st=127.0.0.1", status=1)
    assert not (tmp_path / "site").exists()
    init(tmp_path, "--rules", rules)
    # What a kill leaves.
    (tmp_path / "site/cluster.toml").unlink()
    init(tmp_path, "--rules", rules)
    assert "pps = 1234" in (tmp_path / "site/rules.toml").read_text()


@pytest.mark.parametrize(("count", "expected"), [(1, "111111"), (2, "121212"), (4, "123412")])
def test_a_short_list_of_witnesses_is_dealt_to_the_shards(tmp_path, count, expected):
    init(tmp_path, "--shards", 2, "--witnesses", ",".join(f"127.0.0.{host + 1}" for host in range(count)))
    witnesses = tomllib.loads((tmp_path / "site/cluster.toml").read_text())["witness"]
    assert [witness["address"].partition(":")[0] for witness in witnesses] == [f"127.0.0.{host}" for host in expected]


def test_a_folder_whose_name_the_cluster_file_cannot_hold_is_refused(tmp_path):
    latin = tmp_path / os.fsdecode("données".encode("latin-1"))
    assert "not in UTF-8" in init(tmp_path, "--data-dir", latin, status=1).stderr
    assert [file.name for file in tmp_path.iterdir()] == ["list"]
    init(tmp_path, "--data-dir", tmp_path / "données")
    assert (tmp_path / "données/witness-0").is_dir()
