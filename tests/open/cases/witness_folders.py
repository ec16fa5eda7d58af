"""What the tools do with witnesses and their folders."""

import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from sflow_site import NET, harness, run_case


def command(cluster, *arguments):
    return subprocess.run([harness.PROGRAM, *arguments, "--cluster", cluster.file], capture_output=True, text=True)


def add_and_save(cluster, prefix, packets):
    cluster.run("prefixes", "add", prefix)
    harness.eventually(cluster.replicas[0].totals, [prefix])
    cluster.replicas[0].save({prefix: (packets, packets)})


def abandoned_history(folder):
    """A witness accepts a folder from before a restore, and the two histories merge."""
    cluster = harness.launch(folder, prefixes=[NET])
    cluster.replicas[0].save({NET: (1, 1)})
    cluster.stop()
    shutil.copytree(cluster.dir, folder / "restored")
    cluster = harness.Cluster(cluster.dir)
    add_and_save(cluster, "198.51.100.0/24", 100)
    cluster.stop()
    cluster.dir.rename(folder / "abandoned")
    (folder / "restored").rename(cluster.dir)
    cluster, added = harness.Cluster(cluster.dir), "203.0.113.0/24"
    add_and_save(cluster, added, 7)
    witness = cluster.witnesses[1]
    witness.stop(signal.SIGTERM)
    shutil.rmtree(witness.data_dir)
    shutil.copytree(folder / "abandoned" / witness.data_dir.name, witness.data_dir)
    witness.start()
    time.sleep(5)
    return any(replica.gone() or replica.totals([added]) != {added: (7, 7)} for replica in cluster.replicas)


def other_file_system(folder):
    """Resharding fails if a witness's folder is on another file system."""
    cluster = harness.launch(folder, replicas=2, prefixes=[NET])
    cluster.replicas[0].save({NET: (5, 5)})
    cluster.stop()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        moved = Path(shutil.move(cluster.witnesses[1].data_dir, other))
        cluster.file.write_text(cluster.file.read_text().replace('"witness-1"', f'"{moved}"'))
        return "cross-device" in command(cluster, "reshard", "--shards", "2").stderr


def still_saved(folder):
    """With one witness down and another starting, status says that updates are still saved."""
    cluster = harness.launch(folder, replicas=2, prefixes=[NET])
    for witness in cluster.witnesses[:2]:
        witness.stop()
    cluster.witnesses[1].start()
    time.sleep(4)
    status, _ = cluster.replicas[0].publish({NET: (1, 1)})
    return status != 200 and "Updates are still saved" in command(cluster, "status").stdout


run_case(abandoned_history, other_file_system, still_saved)
