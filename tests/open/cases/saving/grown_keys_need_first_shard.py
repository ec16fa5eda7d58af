"""Promise (SH4): a shard that is down delays no call whose keys lie elsewhere.
Trigger: a variable is grown, so that its new keys lie in the last shard. Seconds later the first shard's witnesses die.
Result: a replica that has not used the new keys yet answers 503 for them, after seconds. With --control the first
shard runs."""
from ward import CONTROL, W, Ward, verdict
from nodes import isolated, now, sleep


def main(root):
    c = Ward(root, shards=2, options="--topics 2", variables=[("requests", 1000, 2)]).up()
    assert (
        c.cli("variables", "grow", "requests", "--keys", 2000)[0] == 0
        and c.put(0, "requests", {1500: (9, 1), 999: (9, 1)}) == 200
    ), "set-up"
    sleep(3)
    CONTROL or c.kill(*W[:3])
    sleep(1)
    assert c.get(1, "requests", [999])[1] == {999: (9, 1)}, "an old key of the last shard cannot be read"
    began = now()
    got, code = c.get(1, "requests", [1500]), c.put(1, "requests", {1500: (9, 1)})
    return verdict(
        got[1] == {1500: (9, 1)} and code == 200,
        f"expected (9, 1) and 200; the read gave {got[1]} and the publish {code}, in {now() - began:.1f} s",
    )


isolated(main)
