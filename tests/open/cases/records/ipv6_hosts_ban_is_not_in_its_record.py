"""Promise H3: a record has the actions that were taken.
Trigger: with host_v6_length = 64, one address is flooded, and its /64 is banned.
Result: the only record has no action. The control's length is 128."""
from record_site import ACTIONS, Site, frame6
from actions_rig import CONTROL, run


def main(root):
    site = Site(root, f"[detect]\nhost_pps = 1000\nhost_v6_length = {128 if CONTROL else 64}\n" + ACTIONS).up()
    site.burst("", 5000, 3, frames=[frame6("2001:db8::7")])
    banned = site.bans()
    assert len(banned) == 1, banned
    actions = [action["prefix"] for one in site.ended() for action in one["actions"]]
    return banned[0] not in actions, f"expected the ban of {banned[0]} in the history; got the actions {actions}"


run(main)
