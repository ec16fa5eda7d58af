"""Promises A10, U2 and U6: the list has the bans whose routes are out, a fresh list has every confirmed order, and
an unban lifts a ban.
Trigger: the first actor is down while the pipe is added to the rules, so its host's file is not updated. It then
starts.
Result: it answers for all: the list is empty and fresh, and a victim's unban gets 404, while the router has both
blackholes.
In the control its host gets the file too."""
from ban_site import LIMIT, ROUTES, Site, until
from actions_rig import CONTROL, replica, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT, speakers=(1,)).up()
    site.kill(replica(0), sig=15)
    site.rules(LIMIT + ROUTES, hosts=None if CONTROL else [1, 2, 3])
    site.must("apply")
    sleep(2)
    site.must("ban", "10.0.2.7")
    site.start(replica(0))
    assert site.ready(replica(0), seconds=20)
    sleep(3)
    site.send("10.0.1.7", 4000, 6000)
    assert until(lambda: len(site.hops()) == 2, 10), site.hops()
    listing, (code, answer) = site.listing(), site.order("unban", "10.0.1.7")
    sleep(3)
    listed = [ban["prefix"] for ban in listing["bans"]]
    shows = (listing["fresh"] and len(listed) != 2) or code == 404
    return (
        shows,
        (
            f"expected two listed bans and an unban; got {listed} with fresh {listing['fresh']}, {code} {answer}, and"
            f" routes {sorted(site.hops())}"
        ),
    )


run(main)
