"""Runs each `sh` block of docs/deploy.md and operations.md word for word under load, and checks that nothing is lost.

One ingress is down until the last block, and so misses the founding, the upgrade, the new key and a restore.
Each host has its own /etc, /usr and /var, laid over this machine's, so apt really installs the package. The programs in
stand_ins/ take the place of ssh, scp, systemctl and sysctl.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from load import PREFIXES, Api, Load, write_prefixes
from network import make_hosts, shell, wait_for

HERE = Path(__file__).resolve().parent
BACKUP_AND_RESTORE = """touch read
for step in backup restore; do
  until [ -e $step ]; do sleep 0.1; done
  tallycast $step last
  touch $step.done
done
"""


def give_own_files(host):
    layers = Path("layers", host.name).resolve()
    for folder in ("etc", "usr", "var"):
        upper, work = layers / folder, layers / f"{folder}-work"
        upper.mkdir(parents=True)
        work.mkdir()
        host.run(f"mount -t overlay overlay -o lowerdir=/{folder},upperdir={upper},workdir={work} /{folder}")
    host.run(f"mount -t tmpfs tmpfs /run; cp {HERE}/stand_ins/* /usr/local/sbin/")
    (layers / "pid").write_text(str(host.pid))


def prepare_workstation(program, hosts):
    """Leaves what `./dev package` would, and a list of prefixes."""
    subprocess.run(["cpack", "--config", program.parent / "CPackConfig.cmake", "-B", "build/packages"], check=True)
    (package,) = Path("build/packages").glob("tallycast_*.deb")
    assert b"procps" in subprocess.check_output(["dpkg-deb", "--field", package, "Depends"])
    Path("build/release").mkdir()
    Path("build/release/tallycast").symlink_to(program)
    write_prefixes("prefixes.txt")
    Path("hosts").write_text("".join(f"{host.address} {host.name}\n" for host in hosts))
    shell("mount --bind hosts /etc/hosts")


def owners_of_nodes():
    return [comm.stat().st_uid for comm in Path("/proc").glob("[0-9]*/comm") if is_running_node(comm)]


def is_running_node(comm):
    return comm.read_text() == "tallycast\n" and (comm.parent / "cmdline").read_text() != ""


def await_file(operator, name):
    wait_for(lambda: Path(name).exists() or operator.poll(), name, 600)
    assert not operator.poll(), "a command of the guide failed"


def check_restore(operator, load):
    """It brings back what was saved before the backup, and nothing later."""
    later = {"counts": [{"prefix": PREFIXES[0], "bytes": 1, "packets": 1}]}
    before = wait_for(load.agreed_totals, "the replicas to agree")
    for step in ("backup", "restore"):
        Path(step).touch()
        await_file(operator, f"{step}.done")
        assert wait_for(load.agreed_totals, "the replicas to agree") == before
        wait_for(lambda: load.api.call(0, "/v1/publish", later)[0] == 200, "a save")


def main(program):
    # An overlay cannot keep its changes on another overlay, which is what /tmp is in a container.
    shell("mkdir layers; mount -t tmpfs tmpfs layers")
    hosts = make_hosts(f"{letter}.example.net" for letter in "abcde")
    for host in hosts:
        give_own_files(host)
    prepare_workstation(program, hosts)

    guide = "".join((HERE / "../../docs" / page).read_text() for page in ("deploy.md", "operations.md"))
    *steps, return_of_ingress = re.findall(r"^```sh\n(.*?)^```$", guide, re.MULTILINE | re.DOTALL)
    script = "".join([*steps, BACKUP_AND_RESTORE, return_of_ingress, "touch returned"])
    environment = {**os.environ, "PATH": f"{HERE}/stand_ins:{os.environ['PATH']}", "LAYERS": f"{Path.cwd()}/layers"}
    operator = subprocess.Popen(["bash", "-euo", "pipefail", "-c", script], env=environment, stdin=subprocess.DEVNULL)

    wait_for(lambda: Path("layers/a.example.net/var/lib/tallycast").exists() or operator.poll(), "a start", 300)
    assert not operator.poll(), "a command of the guide failed"
    load = Load(Api("cluster"), 3)
    await_file(operator, "read")
    load.wait_for_saves([0, 1, 2])
    load.stop_and_check()
    status = [program, "status", "--cluster=cluster/cluster.toml"]
    wait_for(lambda: b"Refusing" not in subprocess.run(status, capture_output=True).stdout, "all to know the new host")
    check_restore(operator, load)
    await_file(operator, "returned")
    load.replicas += 1
    wait_for(load.agreed_totals, "the ingress that was down to agree with the others")

    owners = owners_of_nodes()
    assert len(owners) == 12 and 0 not in owners, owners


if __name__ == "__main__":
    main(Path(sys.argv[1]))
