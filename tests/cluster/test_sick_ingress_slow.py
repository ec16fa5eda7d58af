"""Routers come and go at an ingress whose own disk hangs or fails."""

import pytest
from harness import eventually
from sick_disk import FAILING, HUNG, SickDisk
from test_sflow import HOST, LAST, LAST_NET, NET, Router, collecting, flagged  # noqa: F401


@pytest.mark.parametrize("sickness", [HUNG, FAILING], ids=["hung", "failing"])
def test_routers_join_an_ingress_with_a_sick_disk(collecting, tmp_path, sickness):  # noqa: F811
    cluster, collectors = collecting
    SickDisk(cluster.replicas[2], tmp_path).become(sickness)
    first, second = Router(3, collectors[2:]), Router(2, collectors[2:], sender="127.0.0.9")
    with first.playing(HOST, 0.3):
        eventually(lambda: cluster.replicas[0].totals([NET])[NET][1])
        with second.playing(LAST, 3):
            eventually(lambda: LAST_NET in flagged(cluster.replicas[0]))
