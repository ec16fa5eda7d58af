import pytest

pytest.register_assert_rewrite("harness")


@pytest.fixture
def up(tmp_path):
    """harness.launch in a scratch folder. Whatever it starts is stopped after the test."""
    from harness import launch

    clusters = []

    def start(*options, **named):
        clusters.append(launch(tmp_path, *options, **named))
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop()


@pytest.fixture
def resume():
    """Starts the cluster in a folder again, and stops it after the test."""
    from harness import Cluster

    clusters = []

    def start(folder):
        clusters.append(Cluster(folder))
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop()
