"""L8 (docs/library.md): a variable is refused if a node lacks its memory, which is meant to include a backup's copies.
O10 (docs/operations.md): `backup` takes the totals of a running cluster.

Each witness may have 1 GiB of data. A variable grows for as long as the cluster accepts that, and each key is counted.
`backup` then runs out of memory at all three witnesses. With --control only the last keys get a count.
"""
import http.client
import sys
from concurrent.futures import ThreadPoolExecutor

from nodes import Cluster, isolated, sleep, until
from saving_steps import CONTROL, verdict

CAP = ["prlimit", f"--data={1 << 30}"]
STEP, AT_ONCE = 1_000_000, 10_000


def grow(c):
    """Gives the most keys that the cluster accepts, in whole steps."""
    keys = STEP
    assert c.cli("variables", "add", "big", "--keys", keys)[0] == 0
    while keys < 16 * STEP and c.cli("variables", "grow", "big", "--keys", keys + STEP)[0] == 0:
        keys += STEP
    return keys


def count(c, first, size):
    items = (f'{{"key":{k},"bytes":{size + k},"packets":{size // 700 + k}}}' for k in range(first, first + AT_ONCE))
    body = '{"counts":[' + ",".join(items) + "]}"

    def is_taken():
        link = http.client.HTTPConnection("127.0.0.1", c.port(("replica", first // AT_ONCE % 2)), timeout=10)
        link.request("POST", "/v1/publish?variable=big", body, {"Authorization": "Bearer " + c.token})
        status = link.getresponse().status
        link.close()
        return status in (200, 504)

    assert until(is_taken, 10), "a publish was refused"


def filled_cluster(root, size):
    """Gives the cluster and the number of keys, each of which has about `size` bytes."""
    c = Cluster(root, replicas=2)
    witnesses = c.nodes("witness")
    c.start(*witnesses, before=CAP)
    c.start(*c.nodes("switch", "replica"))
    assert c.ready(seconds=20), c.cli("status")
    keys = grow(c)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda first: count(c, first, size), range(keys - AT_ONCE if CONTROL else 0, keys, AT_ONCE)))
    # The images of the last checkpoints are freed meanwhile.
    sleep(6)
    assert c.ready(), c.cli("status")
    return c, keys


def main(root):
    c, keys = filled_cluster(root, 100_000_000)
    status, text = c.cli("backup", root / "backup")
    return verdict(status != 0, f"expected a backup of the {keys} accepted keys; got {status}: {text!r}")


if __name__ == "__main__":
    sys.exit(isolated(main))
