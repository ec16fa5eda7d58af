"""What only replicas hold is not left behind."""

import json

from harness import eventually
from hosted import LOW, address, hosted, lose_folders, own_network, start  # noqa: F401


def test_a_backup_from_replicas_has_the_latest_totals_and_the_latest_changes(hosted, tmp_path):  # noqa: F811
    site, added = hosted("--replicas", f"{address(1)},{address(2)}"), "10.9.0.0/24"
    informed, current = site.replicas
    cell_replies = f"ip daddr {address(2)} udp dport {site.port(current)} @th,232,8 33"
    with site.dropping(cell_replies):
        site.run("prefixes", "add", added)
        site.run("variables", "add", "errors", "--keys", 4)
        eventually(lambda: "errors" in json.dumps(informed.get("/v1/variables")))
        with site.dropping(f"ip daddr {address(1)} udp dport {site.port(informed)}"):
            eventually(current.save, {LOW: (10, 1)})
            site.await_totals({LOW: (10, 1)}, [current])
            eventually(lambda: not informed.fresh())
            lose_folders(site.witnesses)
    site.run("backup", tmp_path / "backup")
    lose_folders(site.replicas)
    start([*site.witnesses, *site.replicas])
    site.run("restore", tmp_path / "backup")
    site.await_totals({LOW: (10, 1), added: (0, 0)})
    assert "errors" in json.dumps(current.get("/v1/variables"))
