"""Promises K1 and K2: a backup has the added variables, also when it comes from a replica after three lost folders.
Trigger: only replica 2 has used an added variable, so only it knows the name. `backup` takes another replica. In the
control all replicas have used it.
Result: `backup` and `restore` exit with 0, and the variable is gone. Declared again, it starts from zero.
"""
from time import sleep
from toolrig import CONTROL, Site, main


def case():
    site = Site()
    site.do("variables", "add", "errors", "--keys", 8, ok=True)
    site.save("replica@2", 3, 1000, "errors")
    for node in site.nodes("replica") if CONTROL else ():
        site.total(node, 3, "errors")
    sleep(1)
    # `backup` takes the replica with the youngest proof, so a short cut settles which.
    site.cut(3)
    sleep(1)
    site.lose(*site.nodes("witness"))
    site.mend(3)
    sleep(1)
    if site.do("backup", "rescue").returncode:
        return False, "backup refused"
    site.start(*site.nodes("witness"))
    site.do("restore", "rescue", ok=True)
    site.wait()
    first = site.total("replica@2", 3, "errors")
    site.do("variables", "add", "errors", "--keys", 8, ok=True)
    again = site.total("replica@2", 3, "errors")
    return first != 1000, f"expected 1000; got {first}, and {again} after adding it again"


main(case)
