"""Promise U4: `unban --all` exempts only what was banned at that moment.
Trigger: a limit that is too low gets a host banned. The limit is raised, which lifts the ban. The operator runs
`unban --all`.
Result: the host is exempt for ten minutes, and a real flood on it is not banned. The control has no first ban."""
from ban_site import ROUTES, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, "[detect]\npps = 200\n" + ROUTES).up()
    if not CONTROL:
        site.send("10.0.1.7", 500, 1000)
        assert until(site.hops, 10), "nothing was banned"
    site.apply("[detect]\npps = 2000\n" + ROUTES)
    assert until(lambda: not site.hops() and site.bans() == [], 10), "the higher limit lifted nothing"
    sleep(3)
    site.must("unban", "--all")
    exempt = [one["prefix"] for one in site.listing()["exemptions"]]
    site.send("10.0.1.7", 8000, 24000)
    return (
        bool(exempt),
        f"expected no exemption, as nothing was banned; got {exempt}, and after a flood the router has {site.hops()}",
    )


run(main)
