"""Promises V9, Z1 and K6: `variables add` changes nothing past a limit, of which 2^26 keys in all is one.
Trigger: `prefixes add` has made the traffic variable grow. A variable then takes the keys that the cluster file
leaves free. The control takes a thousand fewer. It needs about 10 GiB of memory.
Result: the variable is added, the cluster has too many keys, and `reshard` refuses it from then on.
"""
from toolrig import CONTROL, PREFIXES, Site, main


def case():
    site = Site("--spare-keys", 4, "--replicas", "127.0.0.1", loopback=True)
    site.do("prefixes", "add", *[f"10.8.{n}.0/24" for n in range(8)], ok=True)
    keys = 2**26 - len(PREFIXES) - 4 - (1000 if CONTROL else 0)
    if site.do("variables", "add", "wide", "--keys", keys).returncode == 1:
        return False, "the variable is refused"
    site.stop_all()
    done = site.rebuild("reshard", "--shards", 2)
    return done.returncode, f"expected a refusal, or a cluster within its limits; reshard said: {done.text[:130]}"


main(case)
