"""While an ingress is away, an unban holds for its own flood and for no other."""

import time

from harness import eventually
from test_actors import HOST, outputs  # noqa: F401
from test_hidden_floods_slow import UNBANNED, flooding, out, site  # noqa: F401


def test_an_unban_holds_for_a_flood_that_moves_as_its_ingress_dies(site, out):  # noqa: F811
    cluster, other, first = site(2, 3)
    with flooding(first):
        eventually(out.told)
        cluster.run("unban", HOST)
        eventually(lambda: out.told() == UNBANNED)
        time.sleep(2)
        moves = time.monotonic() + 2.6
        cluster.replicas[3].stop()
    time.sleep(max(moves - time.monotonic(), 0))
    with flooding(other):
        eventually(lambda: cluster.replicas[1].get("/v1/alerts")["active"])
        time.sleep(4)
        assert out.told() == UNBANNED


def test_an_unban_of_all_at_a_lone_actor_holds_for_no_later_flood(site, out):  # noqa: F811
    cluster, exporter = site(3, actions="actors = [0, 1]")
    actor, ingress = cluster.replicas[0], cluster.replicas[3]
    cluster.replicas[1].stop()
    ingress.stop()
    time.sleep(2)
    eventually(lambda: actor.call("/v1/unban", '{"all": true, "request": "sweep"}')[0] == 200)
    time.sleep(2)
    ingress.start()
    with flooding(exporter):
        eventually(lambda: out.told() == ["192.0.2.7 ban"])
