"""The busiest prefixes, which rest on the meters' surveys."""

from harness import eventually


def test_top_refuses_while_it_has_no_rates(up):
    cluster = up("--aggregators", 1)
    replica = cluster.replicas[0]
    eventually(lambda: replica.call("/v1/top")[0] == 200)
    cluster.aggregators[0].stop()
    eventually(lambda: replica.call("/v1/top")[0] == 503)
    assert "no recent rates" in cluster.run("top", status=1).stderr
