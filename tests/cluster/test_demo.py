"""`demo`, which checks its own claims."""

from harness import run


def test_the_demo_passes_its_own_checks():
    output = run("demo", "--replicas", 6).stdout
    assert "All 6 replicas flagged it" in output and "180,041 packets" in output


def test_the_demo_passes_with_aggregators():
    output = run("demo", "--replicas", 6, "--aggregators", 3).stdout
    assert "All 6 replicas flagged it" in output and "aggregator 0" in output and "180,041 packets" in output
