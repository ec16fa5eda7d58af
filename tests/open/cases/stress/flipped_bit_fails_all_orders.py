"""Promise (R1, A14, U2): a restart is safe with any disk, and an order gets 200 once it is in force.
Trigger: one bit flips in the file `bans` of a stopped actor, in its count of the orders that the leader has taken.
Result: after that actor's start, every ban and unban gets 500 from the leader, whose own disk is sound.
With --control the file is whole."""
import itertools
import re
import signal
from strain import CONTROL, R, Site, host, verdict
from nodes import isolated, sleep, until
import base64


def flip(text):
    """The id of an order is a run and a number. It is stored twice, and the first copy counts the orders that were
    seen."""
    found = list(re.finditer(rb'"orders":"([^"]+)"', text))[-1]
    orders = base64.b64decode(found[1])
    ids = [
        i
        for i in range(len(orders))
        if len(set(orders[i : i + 8])) > 5 and orders[i + 8 : i + 9] == b"\1" and orders[i : i + 9] in orders[i + 9 :]
    ]
    assert ids, "the file has another form"
    for i, bit in itertools.product(range(*found.span(1)), range(6)):
        damaged = text[:i] + bytes([text[i] ^ 1 << bit]) + text[i + 1 :]
        if damaged[i : i + 1].isalnum():
            changed = [
                (k, new > old)
                for k, (old, new) in enumerate(zip(orders, base64.b64decode(damaged[slice(*found.span(1))] + b"==")))
                if old != new
            ]
            if changed == [(ids[0] + 11, True)]:
                return damaged
    assert False, "no such bit"


def main(root):
    c = Site(root, actions="").up()
    assert until(lambda: c.cli("ban", host(5))[0] == 0, 20), "no ban"
    sleep(3)
    c.kill(R[2], sig=signal.SIGTERM)
    file = c.folder(R[2]) / "bans"
    CONTROL or file.write_bytes(flip(file.read_bytes()))
    c.start(R[2])
    c.ready(R[2], seconds=30)
    sleep(4)
    answers = [
        c.call(R[1], "/v1/" + verb, {"prefix": host(i)}, timeout=20)
        for verb, i in (("ban", 6), ("ban", 7), ("unban", 5))
    ]
    codes = [code for code, _ in answers]
    return verdict(
        500 not in codes and c.alive(R[0]),
        f"expected two bans and an unban to be taken; got {codes}, with {answers[0][1].get('error')}",
    )


isolated(main)
