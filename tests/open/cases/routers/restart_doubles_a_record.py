"""An ingress restarts before its samples have reached two of three actors. Its flood should have one record."""

import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "cluster"))
from exporters import SflowRouter  # noqa: E402
from harness import eventually, router_tables  # noqa: E402
from hosted import Site, address  # noqa: E402


def carry(seconds, *flooded):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for router in routers:
            router.send("10.0.1.1", [(1, 1, 2)])
            if router in flooded:
                router.send("10.0.0.9", [(1, 1, 2)] * 10)
        time.sleep(0.02)


with tempfile.TemporaryDirectory() as folder:
    (rules := Path(folder) / "rules.toml").write_text("version = 1\n[detect]\npps = 1000\nwindow_ms = 100\n")
    site = Site(Path(folder), "--rules", rules, hosts=5)
    try:
        routers = [SflowRouter(f"127.0.0.{host}", [(address(host), 6343)], 10) for host in (4, 5)]
        for id, router in enumerate(routers, start=3):
            tables = router_tables(id, router.collectors[0], source=router.address, sampling=10, timeout_ms=0)
            site.file.write_text(site.file.read_text() + tables)
        site.push()
        site.found()
        eventually(site.replicas[0].fresh)
        carry(3)
        # The first three hosts have the actors.
        with site.dropping(f"ip saddr {address(4)} ip daddr {{ {address(1)}, {address(2)} }} ip protocol tcp"):
            carry(2, routers[0])
            carry(0.2, *routers)
            carry(2)
            site.replicas[3].stop()
        site.replicas[3].start()
        carry(20)
        records = site.replicas[0].get("/v1/attacks")["attacks"]
    finally:
        site.stop()
seen = [(it["victim"], it["duration_ms"], it["ingresses"], it.get("missing_ingresses")) for it in records]
print(f"expected one record, and got {seen}")
sys.exit(len(seen) != 1)
