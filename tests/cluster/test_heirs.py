"""A ban follows its flood's router to another replica."""

import time
from pathlib import Path

import test_owners
from harness import eventually
from test_owners import Site
from test_sflow import HOST, LIMIT, Router

site = test_owners.site


def test_a_ban_waits_for_a_dead_heir_though_its_actor_started_during_the_move(site: Site, tmp_path: Path) -> None:
    actor, _, heir = site.replicas
    actions = f'actors = [0]\nlinger_ms = 600_000\njson_lines = "{tmp_path}/lines"\n'
    site.desk.rules.write_text(f"version = 1\n[detect]\npps = {LIMIT}\n[actions]\n{actions}")
    site.desk.push(site.cluster)
    site.declare(1)

    def confirmed() -> list[bool]:
        return [ban["confirmed"] for ban in actor.call("/v1/bans")[1].get("bans", [])]

    router = Router(1, site.to(1))
    with router.playing(HOST, 0.1):
        site.await_owner(1, at=(1,))
        site.declare(2)
        actor.restart()
    with router.playing(HOST, 5):
        eventually(lambda: confirmed() == [True])
    # The old owner goes on hearing the router. But no actor can tell that it did not pass it on with the flood.
    with router.playing(HOST, 0.1):
        eventually(lambda: not any(alert["active"] for alert in actor.alerts()))
        eventually(lambda: "not heard in time" not in site.problems(0))
        eventually(lambda: confirmed() == [True])
        heir.stop()
        eventually(lambda: confirmed() == [False])
        for _ in range(10):
            time.sleep(0.3)
            assert True not in confirmed()
