"""Promise U5: a retry ends as the first attempt did, and gets 409 if it has another time.
Trigger: release 0.9.0 diverts a host for an hour. After the upgrade the request is repeated, and then with a day.
Result: both get 200 and "it has been lifted since", though the diversion stands, with its first end.
The control runs the new release from the start. TALLYCAST_OLD names the program of 0.9.0."""
from order_site import CONTROL, LIMIT, ROUTES, SCRUB, Site, nodes, old_release, run, sleep, until, upgrade


def main(root):
    site = Site(root, LIMIT + ROUTES + SCRUB, binary=nodes.BIN if CONTROL else old_release()).up()

    def divert(hours):
        return site.order("ban", "10.0.1.7", response="scrub", request="ticket 7", for_ms=hours * 3_600_000)

    assert divert(1)[0] == 200, "not diverted"
    upgrade(site)
    sleep(3)
    same, longer = divert(1), divert(24)
    assert until(site.hops, 10) and site.bans(), "the diversion is gone"
    is_wrong = same[1].get("announced") != ["10.0.1.0/24"] or longer[0] != 409
    return is_wrong, f"expected the first answer, and then 409; got {same} and {longer}"


run(main)
