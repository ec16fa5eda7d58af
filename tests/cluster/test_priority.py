"""A node that may not run in real time says so."""

from harness import eventually, need


def test_a_refused_priority_is_logged_and_has_a_metric(up):
    replica = up().replicas[0]
    drops_privilege = [need("unshare"), "--user", "--map-root-user"]
    replica.argv = [need("prlimit"), "--rtprio=0", *drops_privilege, *replica.argv]
    replica.restart()
    assert replica.metric("real_time_refused") == 1
    eventually(lambda: "real-time priority was refused" in replica.log.read_text())
