"""Steps that the scripts of this folder share."""
import os
import re
import shutil

from nodes import Cluster, P, sleep, until

# With two shards and few spare keys, the first is in shard 0 and the second in shard 1.
LOW, HIGH = P(1), P(999)


def witnesses(shard):
    return [("witness", 3 * shard + n) for n in range(3)]


def do(c, *words, ok=True):
    code, text = c.cli(*words)
    print("$ tallycast", *words, "->", code, text)
    assert code == 0 or not ok, f"{words[0]} failed"
    return code, text


def save(c, packets):
    assert c.publish(0, {prefix: (packets, packets) for prefix in (LOW, HIGH)}) == 200, "a publish was not saved"


def lose(c, shard):
    """Starts the shard's witnesses again with empty folders."""
    c.kill(*witnesses(shard))
    for witness in witnesses(shard):
        shutil.rmtree(c.folder(witness))
    c.start(*witnesses(shard))
    sleep(1)


def fresh(c, query, replica=0):
    """The packets of the first fresh answer, or None."""
    found = []

    def ask():
        answer = c.call(("replica", replica), "/v1/totals?" + query)[1]
        found.append(answer["totals"][0]["packets"] if answer.get("fresh") else None)
        return found[-1] is not None

    until(ask, 5)
    return found[-1]


def total(c, prefix):
    return fresh(c, "prefix=" + prefix)


def put(c, key, packets):
    counts = [{"key": key, "bytes": packets, "packets": packets}]
    return c.call(("replica", 0), "/v1/publish?variable=v", {"counts": counts})[0]


def library_cluster(root, shards):
    """It has one variable, v, of ten keys."""
    c = Cluster(root, options=f"--shards {shards}")
    text = re.sub(r'name = "traffic"\nkeys = \d+', 'name = "v"\nkeys = 10', c.file.read_text())
    c.file.write_text(re.sub(r"(schema|prefix_file|rules_file) = .*\n", "", text))
    return c.up()


def last_release():
    assert os.environ.get("TALLYCAST_0_9"), "TALLYCAST_0_9 must name the program of release 0.9.0"
    return os.environ["TALLYCAST_0_9"]
