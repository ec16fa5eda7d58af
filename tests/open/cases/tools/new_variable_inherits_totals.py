"""Promises R16 and V10: with two folders lost, witnesses get every change of the register back or wait, and a new
variable starts from zero.
Trigger: `variables add` runs while one witness is down, and the other two then lose their folders. The one replica
that used the variable has been retired since. The control keeps that replica.
Result: the witnesses recover by themselves without the variable's name. The next variable gets its totals.
"""
from time import sleep
from toolrig import CONTROL, Site, main


def case():
    site = Site(hosts=4)
    sleep(1)
    site.stop("witness@2")
    site.do("variables", "add", "errors", "--keys", 8, ok=True)
    site.save("replica@3", 3, 1000, "errors")
    if not CONTROL:
        site.do("ingress", "retire", 3, "--no-reload", ok=True)
        site.push()
        site.do("reload")
        site.procs["replica@3"].wait(20)
    sleep(1)
    site.lose("witness@0", "witness@1")
    site.start(*site.nodes("witness"))
    if not site.ready():
        site.do("status")
        return False, "the witnesses wait"
    site.do("variables", "add", "logins", "--keys", 8, ok=True)
    totals = [site.total("replica@1", 3, name) for name in ("errors", "logins")]
    return totals != [1000, 0], f"expected errors 1000 and logins 0; got {totals}"


main(case)
