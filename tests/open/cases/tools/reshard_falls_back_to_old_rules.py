"""Promises K6, Y6 and P11: a reshard keeps the applied rules, nodes start from their stored revision while witnesses
are down, and no ban covers an allowed address.
Trigger: `apply` has allowed an address. After a reshard, one witness of shard 0 is late to start. The control starts
a cluster that had two shards from the beginning in the same way.
Result: the replicas run by their hosts' first rules file, and ban the allowed address.
"""
from time import sleep
from toolrig import CONTROL, PREFIXES, Site, main, until

VICTIM = "10.1.0.7/32"
RULES = 'version = 1\n[detect]\npps = 1000\n{}[actions]\njson_lines = "actions.jsonl"\n'


def case():
    site = Site(
        "--spare-keys", 4, "--shards", 2 if CONTROL else 1, loopback=True, begin=False, prefixes=[*PREFIXES, VICTIM]
    )
    (site.desk / "rules.toml").write_text(RULES.format(""))
    site.begin()
    (site.desk / "rules.toml").write_text(RULES.format(f'allow = ["{VICTIM}"]\n'))
    site.do("apply", ok=True)
    site.stop_all()
    if not CONTROL:
        assert site.rebuild("reshard", "--shards", 2).returncode == 0
    site.start(*[node for node in site.nodes() if node != "witness@2"])
    until(lambda: site.publish("replica@0", VICTIM, 1)[0] == 200, 15)
    sleep(3)
    site.flood("replica@0", VICTIM, 50_000, 4)
    bans = [ban["prefix"] for ban in site.call("replica@0", "/v1/bans")[1].get("bans", [])]
    return bans, f"expected no ban of the allowed address; got {bans}"


main(case)
