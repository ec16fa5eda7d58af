"""Promise A18, and docs/actions.md: scripts for floods go before those for bans by hand.
Trigger: 160 bans by hand are lifted with `unban --all`, and each unban script takes a second. A host is flooded.
Result: the flood's ban script waits for all of them. The control lifts nothing."""
from order_site import CONTROL, LIMIT, Site, now, run, until


def main(root):
    site = Site(root, LIMIT + f'[actions.script]\npath = "{root}/act"\n', speakers=())
    site.script("act", 'echo "$1 $4" >>ran; [ "$4" = ban ] || sleep 1')
    site.up()
    for host in range(160):
        assert site.order("ban", f"10.0.2.{host + 1}")[0] == 200, "a ban was refused"
    assert until(lambda: len(set(site.lines("ran"))) == 160, 30), "the ban scripts did not run"
    if not CONTROL:
        site.must("unban", "--all")
    site.flood("10.0.1.7", 4000)
    assert until(lambda: "10.0.1.7/32" in (site.bans() or []), 15), "the flood was not banned"
    start, before = now(), len(site.lines("ran"))
    assert until(lambda: "10.0.1.7 ban" in site.lines("ran"), 60), "its script never ran"
    ahead = max(site.lines("ran").index("10.0.1.7 ban") - before, 0)
    return ahead > 40, f"expected the flood's script next; it ran after {ahead} others and {now() - start:.0f} s"


run(main)
