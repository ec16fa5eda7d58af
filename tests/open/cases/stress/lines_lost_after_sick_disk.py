"""Promise (A13, A17): the leader appends a JSON line for each ban and unban, and a stalled file only holds the lines
up.
Trigger: the disk of the JSON lines stalls for some seconds. Meanwhile one address is banned, and unbanned 4 s later.
Result: after the stall its ban and unban are never written, and nothing is reported or counted. With --control the
disk is sound."""
from strain import CONTROL, HUNG, R, SOUND, Site, host, verdict
from nodes import isolated, sleep, until


def main(root):
    c = Site(root, actions="takeover_ms = 5000")
    c.may_fall_sick(R[0], c.lines.parent).up()
    sleep(3)
    CONTROL or c.disk(R[0], HUNG)
    assert until(lambda: c.cli("ban", host(4))[0] == 0, 20), "no ban"
    sleep(1)
    assert until(lambda: c.cli("ban", host(5))[0] == 0 and host(5) + "/32" in c.banned(), 20), "no ban"
    sleep(4)
    assert until(lambda: c.cli("unban", host(5), "--for", "1h")[0] == 0, 20), "no unban"
    sleep(3)
    c.disk(R[0], SOUND)

    def lines():
        return [a["action"] for a in c.logged() if a["prefix"] == host(5) + "/32"]

    held = until(lambda: "ban" in lines() and "unban" in lines(), 20)
    told = [p for p in c.problems(R[0]) if p.startswith("Actions")]
    return verdict(
        held,
        (
            f"expected the lines ban and unban; got {lines()}, the problems {told}, and "
            f"{c.status(R[0])['metrics']['action_line_failures']} failures counted"
        ),
    )


isolated(main)
