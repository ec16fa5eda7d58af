"""Promises Y11, R7 and R9: a retired replica's counts stay in the totals, and only `accept-loss` or `restore` gives
saved updates up.
Trigger: replicas take sums. Two hosts die just after a publish, while the third witness is down, and their witnesses
come back with disks that are not mounted. The operator retires the two dead replicas. The control retires none.
Result: the witnesses go on in the same history without the update, and give a fresh total of 10 where 1010 were saved.
"""
from time import sleep
from toolrig import CONTROL, FIRST, ROOT, Site, main


def case():
    site = Site("--switches", "192.0.2.3,192.0.2.4", "--aggregators", "192.0.2.3", hosts=4)
    site.save("replica@0", FIRST, 10)
    sleep(2)
    site.stop("witness@2")
    assert site.total("replica@2", FIRST) == 10
    site.save("replica@0", FIRST, 1000)
    dead = ("witness@0", "witness@1", "replica@0", "replica@1")
    site.kill(*dead)
    for node in ("replica@2", "replica@3"):
        held = site.call(node, f"/v1/totals?source=local&prefix={FIRST}")[1]["totals"][0]["packets"]
        assert CONTROL or held == 10, "a rollup came between the publish and the fault, so run this again"
    for node in dead[:2]:
        site.folder(node).rename(ROOT / node)
    site.start(*site.nodes("witness"))
    assert not site.ready("witness@0", seconds=5), "the witnesses did not wait"
    for number in () if CONTROL else (0, 1):
        site.do("ingress", "retire", number, "--no-reload", ok=True)
    site.push()
    site.do("reload")
    site.ready(*site.nodes("witness"), seconds=8)
    sleep(3)
    after = site.total("replica@2", FIRST)
    site.do("status")
    return isinstance(after, int) and after != 1010, f"expected 1010 or no fresh answer; got {after}"


main(case)
