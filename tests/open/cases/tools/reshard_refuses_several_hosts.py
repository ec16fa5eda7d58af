"""Promise K6: `reshard`, `prefixes renumber` and `variables add --topics` move a stopped cluster's totals, also when
the witnesses are on other hosts (docs/shards.md, step 2).
Trigger: the witnesses have three different addresses, as in every real cluster. The control has them on loopback.
Result: all three commands fail, and tell the operator to run `tallycast found`.
"""
from toolrig import CONTROL, FIRST, Site, main


def case():
    site = Site(loopback=CONTROL)
    site.save("replica@0", FIRST, 7)
    failures = []
    for words in (
        ("reshard", "--shards", 2),
        ("prefixes", "renumber"),
        ("variables", "add", "v", "--keys", 8, "--topics", 2),
    ):
        site.stop_all()
        if (done := site.rebuild(*words)).returncode:
            failures.append(f"{words[0]}: {done.text}")
        site.start_all()
    total = site.total("replica@1", FIRST)
    return (
        failures or total != 7,
        f"expected three commands to work and a total of 7; got {total}, and the failures {failures}",
    )


main(case)
