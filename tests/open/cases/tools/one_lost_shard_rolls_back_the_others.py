"""Promises B5, K2 and SH4: for three lost folders the manual says that nothing is saved meanwhile, and to run `backup`,
start the witnesses and restore. That is to lose nothing.
Trigger: only shard 1 has lost its folders. Shard 0 goes on saving between `backup` and `restore`. The control
publishes nothing then.
Result: `restore` takes the sound shard back too, and its acknowledged counts are gone.
"""
from time import sleep
from toolrig import CONTROL, FIRST, LAST, Site, main


def case():
    site = Site("--shards", 2)
    site.save("replica@0", FIRST, 10)
    site.save("replica@0", LAST, 20)
    sleep(1.5)
    lost = site.nodes("witness")[3:]
    site.lose(*lost)
    site.do("backup", "rescue", ok=True)
    saved = 10
    if not CONTROL and site.publish("replica@0", FIRST, 1000)[0] == 200:
        saved += 1000
    site.start(*lost)
    sleep(2)
    site.do("restore", "rescue", ok=True)
    site.wait()
    totals = [site.total("replica@1", prefix) for prefix in (FIRST, LAST)]
    return totals != [saved, 20], f"expected {[saved, 20]} in shards 0 and 1; got {totals}"


main(case)
