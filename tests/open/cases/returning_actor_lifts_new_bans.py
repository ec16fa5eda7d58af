"""Actor 2 is cut off (--pause: paused), and misses a reload that only changes the linger (--control: there is no
reload). Ten addresses are banned by hand, which both rules allow. Then it returns. No ban may be lifted."""
import sys

from actions_rig import CONTROL, LIMIT, Site, replica, run
from nodes import sleep


def main(root):
    def rules(ms):
        return LIMIT + f'[actions]\nlinger_ms = {ms}\n[actions.script]\npath = "{root}/notify"\n'

    c = Site(root, rules(60000), speakers=())
    c.script("notify", 'echo "$4" >> told')
    c.up()
    lifted = []
    for turn in range(4):
        c.signal(19, replica(2)) if "--pause" in sys.argv else c.isolate(replica(2))
        if turn == 0 and not CONTROL:
            c.rules(rules(70000), hosts=[0, 1, 3])
            c.signal(1, replica(0), replica(1), replica(3))
        sleep(2)
        for i in range(10):
            assert c.call(replica(0), "/v1/ban", {"prefix": f"10.0.{turn}.{i + 10}"}, 10)[0] == 200
        sleep(1)
        c.signal(18, replica(2)) if "--pause" in sys.argv else c.heal()
        sleep(4)
        lifted.append(c.lines("told").count("unban") - sum(lifted))
    print([it for it in c.problems() if "Actions" in it])
    return (
        any(lifted),
        f"nobody unbanned anything; at its four returns the script ran {lifted} unbans, and {len(c.bans())} "
        "of 40 bans stand",
    )


run(main)
