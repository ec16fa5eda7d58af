"""Operates the manual's cluster in three regions, with paths of up to 340 ms that lose 0.1%, and through a cut."""

import json
import re
import sys
import time
from pathlib import Path
from typing import Any

from network import wait_for
from world import World, example_of_the_manual

PACKAGING = Path(__file__).resolve().parents[2] / "packaging"
ROUND_TRIPS = {("europe", "america"): 86, ("europe", "asia"): 260, ("america", "asia"): 340}
IN_ORDER = {"europe": "ready", "america": "ready", "asia": "ready"}
# Busy cores weaken detection, and status rightly says so. It must blame none of these on distance, or repeat a cause.
SYMPTOMS = "stale|does not answer|(replica|witness).*: No answer|Nothing at all|by way of|rollup|held back"


def await_status(world: World, states: dict[str, str], at: str | None = None) -> dict[str, Any]:
    """Returns an answer with these states and no symptoms."""
    health = {}

    def look() -> bool:
        health.update(json.loads(world.run("status", "--json", at=at, status=None).stdout))
        found = {region["name"]: region["state"] for region in health["regions"]}
        return found == states and not any(re.search(SYMPTOMS, problem) for problem in health["problems"])

    try:
        wait_for(look, f"the regions to be {states}")
    except AssertionError:
        print(json.dumps({field: health[field] for field in ("regions", "problems")}, indent=1))
        raise
    return health


def entries(world: World, ingress: str, prefix: str) -> list[list[str]]:
    """The regions of each of its alerts on the prefix."""
    return [alert["regions"] for alert in world.get(ingress, "/v1/alerts")["alerts"] if alert["prefix"] == prefix]


def await_flags(world: World, ingresses: list[str], prefix: str, regions: list[str]) -> None:
    for name in ingresses:
        wait_for(lambda name=name: regions in entries(world, name, prefix), f"{name} to flag {prefix} from {regions}")


def lines(world: World, action: str, prefix: str) -> list[dict[str, Any]]:
    """What all actors together have written."""
    written = [json.loads(line) for file in Path("hosts").glob("*/data/lines") for line in file.open()]
    return [line for line in written if (line["action"], line["prefix"]) == (action, prefix)]


def see_the_map(world: World) -> None:
    for region in await_status(world, IN_ORDER)["regions"]:
        assert len(region["paths"]) == 2
        for path in region["paths"]:
            declared = ROUND_TRIPS.get((region["name"], path["to"])) or ROUND_TRIPS[path["to"], region["name"]]
            assert path["heard"] and path["round_trip_ms"] >= path["declared_ms"] == declared, region
    served = world.get(("aggregator", 0), "/metrics") + world.get("hkg1", "/metrics")
    for name in ["tallycast_current", *re.findall(r"tallycast_\w+", (PACKAGING / "grafana/regions.json").read_text())]:
        assert re.search(f'^{name}{{.*region="', served, re.MULTILINE), name


def ban_a_far_flood(world: World) -> None:
    with world.flood("198.18.1.7", ["hkg1", "chi1"]):
        await_flags(world, world.ingresses, "198.18.1.0/24", ["america", "asia"])
        wait_for(lambda: lines(world, "ban", "198.18.1.7/32"), "a ban")
        assert "no longer banned" in world.run("unban", "198.18.1.7", at="hkg1").stdout
    wait_for(lambda: lines(world, "unban", "198.18.1.7/32"), "the unban's line")
    # Actors that take each other for dead would each write them.
    (ban,), (_,) = lines(world, "ban", "198.18.1.7/32"), lines(world, "unban", "198.18.1.7/32")
    assert ban["alert"]["regions"] and set(ban["alert"]["regions"]) <= {"america", "asia"}


def go_through_a_cut(world: World) -> None:
    world.cut("asia")
    with world.flood("198.18.2.7", ["hkg1"]), world.flood("198.18.3.7", ["mad1"]):
        await_flags(world, ["hkg1"], "198.18.2.0/24", ["asia"])
        await_flags(world, ["fra1", "mad1", "chi1"], "198.18.3.0/24", ["europe"])
        wait_for(lambda: lines(world, "ban", "198.18.3.7/32"), "a ban on the side that has two witnesses")
    assert not entries(world, "fra1", "198.18.2.0/24") and not entries(world, "hkg1", "198.18.3.0/24")
    outside = await_status(world, IN_ORDER | {"asia": "unreachable"})["problems"][0]
    assert outside.startswith("asia: Cut off or down") and "still saved" in outside, outside
    await_status(world, {"europe": "unreachable", "america": "unreachable", "asia": "cut_off"}, at="hkg1")
    assert "is banned" in world.run("ban", "198.18.4.4").stdout
    world.heal()


def lose_a_core_and_a_clock(world: World) -> None:
    core = world.nodes("america", ["switch", "aggregator"])
    world.stop(core)
    (mark := world.folder_of(world.host_of("mad1")) / "unsynchronised").touch()
    wait_for(lambda: re.search(r"\ntallycast_clock_unsynchronised.* 1\n", world.get("mad1", "/metrics")), "its metric")
    health = await_status(world, IN_ORDER | {"america": "core_lost"})
    assert re.match(r"america: The core is lost.*\(1 to europe\)", health["problems"][0]), health["problems"]
    assert any(line.startswith("replica 1 (mad1): This host's clock is not") for line in health["problems"])
    mark.unlink()
    world.start(core)
    await_status(world, IN_ORDER)
    world.await_ready(core)


def change_and_back_up(world: World) -> None:
    world.rules.write_text(world.rules.read_text().replace("linger_ms = 9000", "linger_ms = 9500"))
    world.file.write_text(world.file.read_text().replace("rtt_ms = 86", "rtt_ms = 90"))
    said = world.run("apply", at="hkg1").stdout
    assert "which 19 of 19 nodes have" in said and re.search(
        "only when you restart them:\n.* 15 more: paths", said
    ), said
    assert "Wrote" in world.run("backup", "backup").stdout


def main(program: str) -> None:
    paths = "from,to,rtt_ms\n" + "".join(f"{one},{other},{ms}\n" for (one, other), ms in ROUND_TRIPS.items())
    world = World(program, example_of_the_manual()[0], paths)
    world.rules.write_text(world.rules.read_text() + '\n[actions]\njson_lines = "/srv/lines"\nlinger_ms = 9000\n')
    steps = World.found, see_the_map, ban_a_far_flood, go_through_a_cut, World.await_exact_totals
    for step in (*steps, lose_a_core_and_a_clock, World.await_exact_totals, change_and_back_up):
        began = time.monotonic()
        step(world)
        print(f"{step.__name__} took {time.monotonic() - began:.1f} s.", flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
