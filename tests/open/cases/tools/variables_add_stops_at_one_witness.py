"""Promises V9 and R16: `variables add` needs two witnesses.
Trigger: witness 0 cannot reach the other hosts, though the operator can reach it. The control cuts witness 2 off.
Result: every run exits with 1 and says that two witnesses must answer, while the other two go on saving.
"""
from time import sleep
from toolrig import CONTROL, FIRST, Site, ip, main


def case():
    site = Site()
    alone = 3 if CONTROL else 1
    for other in set(site.hosts) - {alone}:
        ip(f"route add blackhole {site.address(other)}", site.on(alone))
    sleep(3)
    site.save("replica@1", FIRST, 1)
    codes = [site.do("variables", "add", "errors", "--keys", 8).returncode for _ in range(3)]
    return all(codes), f"expected exit status 0; three runs gave {codes}"


main(case)
