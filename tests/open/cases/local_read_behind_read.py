"""P2: with sums, a replica's answers never go back. Each round saves a packet, reads it with an ordinary read, and
then reads with source=local. A local answer must not be lower; giving none is allowed, but not always. With
--control the second read is ordinary too."""
from nodes import Cluster, P, isolated, sleep, until
from operator_steps import CONTROL, fresh_totals, save, verdict


def main(root):
    c = Cluster(root, 2, 100, aggregators="127.0.0.1").up()
    key, pairs = P(1), []
    for _ in range(20):
        save(c, 1, {key: (100, 1)})
        first = fresh_totals(c, 0, [key])
        assert first, "no fresh answer"
        fresh, second = c.read(0, [key], local=not CONTROL)
        if fresh is not None:
            pairs.append((first[key][1], second[key][1]))
        sleep(0.05)
    behind = [pair for pair in pairs if pair[1] < pair[0]]
    answers_at_rest = until(lambda: c.read(0, [key], local=True)[0] is not None, 5)
    return verdict(
        behind or not answers_at_rest, f"{len(behind)} of {len(pairs)} second reads were behind the first: {behind[:3]}"
    )


isolated(main)
