"""Times HTTP calls with and without TLS, in turns. Run it through own_network.sh, as root."""

import statistics
import tempfile
import time
from pathlib import Path

from harness import A, eventually, run
from test_access import add_other_address
from test_founding import init, running


def median_ms(replica, path, reconnects):
    connection, spans = replica.connect(), []
    for _ in range(300):
        start = time.monotonic()
        connection.request("GET", path, headers=replica.headers(path))
        response = connection.getresponse()
        assert response.read() and response.status == 200
        spans.append(time.monotonic() - start)
        if reconnects:
            connection.close()
    return 1000 * statistics.median(spans)


def main():
    for host in 3 * ["127.0.0.1", add_other_address()]:
        with tempfile.TemporaryDirectory() as folder, running(init(Path(folder), host)) as replica:
            run("found", "--cluster", replica.file("cluster.toml"))
            eventually(replica.ready)
            read = f"/v1/totals?prefix={A}"
            print(
                f"{replica.url}: a read takes {median_ms(replica, read, False):.2f} ms,",
                f"or {median_ms(replica, read, True):.2f} on a new connection;",
                f"asking every node takes {median_ms(replica, '/v1/cluster', False):.2f}",
            )


if __name__ == "__main__":
    main()
