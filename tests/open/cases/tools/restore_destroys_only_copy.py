"""Promise K5: if the witnesses are not all ready and running nodes hold other totals, `restore` first saves those.
Trigger: one replica missed an earlier restore and still runs. Then all three folders are lost, and an old backup is
restored. The control has restarted that replica.
Result: `restore` prints that the totals are not kept, goes on, and restarts the replicas that had the only copy.
"""
from time import sleep
from toolrig import CONTROL, FIRST, Site, main, until


def case():
    site = Site(hosts=4)
    site.save("replica@0", FIRST, 10)
    site.do("backup", "old", ok=True)
    site.cut(4)
    site.do("restore", "old", ok=True)
    site.wait(*site.nodes()[:-1])
    site.save("replica@0", FIRST, 1000)
    if CONTROL:
        site.kill("replica@3")
    sleep(1)
    site.lose(*site.nodes("witness"))
    site.mend(4)
    if CONTROL:
        site.start("replica@3")
    site.start(*site.nodes("witness"))
    assert until(lambda: site.call("replica@3", "/v1/status")[0] == 200, 15)
    sleep(2)
    done = site.do("restore", "old")
    kept = [file.name for file in site.desk.glob("before-restore-*")]
    return (
        done.returncode == 0 and not kept,
        (
            f"expected the total of 1010 to be kept in a file, or a refusal; restore exited with {done.returncode},"
            f" kept {kept}, and the total is {site.total('replica@0', FIRST)}"
        ),
    )


main(case)
