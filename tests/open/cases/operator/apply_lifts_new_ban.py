"""Promise Y8: `apply --prefixes` lifts no ban, and the prefix that holds a banned address stays.
Trigger: while a table of 500,000 new prefixes is applied, addresses are banned by hand in prefixes that it leaves out.
The control gives the bans before the command.
Result: bans that got 200 are out of force when the command has exited with 0.
"""
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from operator_rig import CONTROL, ROOT, Site, main, until

TABLE = [f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24" for n in range(500_000)]
LEAVING = [f"10.{n >> 8}.{n & 255}.0/24" for n in range(500)]


def case():
    site = Site(prefixes=LEAVING, begin=False)
    (site.desk / "rules.toml").write_text('version = 1\n[detect]\npps = 1000\n[actions]\njson_lines = "a.jsonl"\n')
    site.begin()
    (ROOT / "table.txt").write_text("\n".join(TABLE) + "\n")
    confirmed = set()

    def ban(prefixes, is_over):
        for prefix in prefixes:
            address = prefix.replace(".0/24", ".7/32")
            status, body = site.call("replica@0", "/v1/ban", {"prefix": address})
            if status == 200 and not body.get("warning"):
                confirmed.add(address)
            if is_over():
                break
            sleep(0.02)

    ban(LEAVING[:20], lambda: False)
    with ThreadPoolExecutor() as pool:
        applying = pool.submit(site.do, "apply", "--prefixes", "table.txt")
        ban([] if CONTROL else LEAVING[20:], applying.done)
    sleep(2)
    listed = until(lambda: (body := site.call("replica@0", "/v1/bans")[1]).get("fresh") and body, 10)
    assert listed and confirmed, "there is no fresh list, or no ban"
    lifted = confirmed - {one["prefix"] for one in listed["bans"]}
    code = applying.result().returncode
    return lifted, f"expected {len(confirmed)} bans in force; apply exited with {code}, and {len(lifted)} are not"


main(case)
