"""Promise K3: `restore` changes nothing until every witness has the backup.
Trigger: a witness on another host is down, and the operator's host has net.ipv4.ip_nonlocal_bind = 1, as is usual
with floating addresses. The script sets it in its own network namespace. The control leaves it at 0.
Result: `restore` writes that witness's folder on the wrong host, switches the other two, and exits with 0. The cluster
then saves nothing, even after the witness is started as the command says.
"""
import subprocess
from toolrig import CONTROL, FIRST, Site, main


def case():
    site = Site()
    site.save("replica@0", FIRST, 10)
    site.do("backup", "one", ok=True)
    site.stop("witness@2")
    setting = f"echo {int(not CONTROL)} >/proc/sys/net/ipv4/ip_nonlocal_bind"
    subprocess.run([*site.on(9), "sh", "-c", setting], check=True)
    done = site.do("restore", "one", before=site.on(9))
    site.start("witness@2")
    works = site.ready() and site.total("replica@0", FIRST) == 10
    return (
        not works,
        (
            f"expected a refusal, or a cluster that works; restore exited with {done.returncode}, "
            f"and {'it works' if works else site.problems('witness@2')}"
        ),
    )


main(case)
