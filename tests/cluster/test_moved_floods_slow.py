"""While an ingress is away, an unban holds for no later flood."""

import time

from harness import eventually
from test_actors import outputs  # noqa: F401
from test_hidden_floods_slow import flooding, out, site  # noqa: F401


def test_an_unban_of_all_at_a_lone_actor_holds_for_no_later_flood(site, out):  # noqa: F811
    cluster, exporter = site(3, actions="actors = [0, 1]")
    actor, ingress = cluster.replicas[0], cluster.replicas[3]
    cluster.replicas[1].stop()
    ingress.stop()
    time.sleep(2)
    eventually(lambda: actor.call("/v1/unban", '{"all": true, "request": "sweep"}')[1].get("lacking") == ["replica 1"])
    time.sleep(2)
    ingress.start()
    with flooding(exporter):
        eventually(lambda: out.told() == ["192.0.2.7 ban"])
