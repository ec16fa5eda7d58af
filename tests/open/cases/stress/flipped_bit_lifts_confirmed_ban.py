"""Promise (U1, U2, R1, A14): a confirmed order stands until a later one, and a restart is safe with any disk.
Trigger: one bit flips in the file `bans` of one stopped actor of three. The other actors and all witnesses are sound.
Result: when that actor starts, the confirmed ban is lifted everywhere, with no report. With --control the file is
whole."""
import re
import signal
import socket
from strain import CONTROL, R, Site, verdict
from nodes import isolated, sleep, until
import base64

VICTIM = "10.0.201.173"


def flip(text):
    """Flips one bit of the last orders, which changes the banned address."""
    found = list(re.finditer(rb'"orders":"([^"]+)"', text))[-1]
    address = socket.inet_aton(VICTIM)
    for i in reversed(range(*found.span(1))):
        damaged = text[:i] + bytes([text[i] ^ 1]) + text[i + 1 :]
        if damaged[i : i + 1].isalnum():
            orders = base64.b64decode(damaged[slice(*found.span(1))])
            if address not in orders and address[::-1] not in orders:
                return damaged
    assert False, "the file has another form"


def main(root):
    c = Site(root, actions="").up()
    assert until(lambda: c.cli("ban", VICTIM)[0] == 0, 20), "no ban"
    sleep(3)
    c.kill(R[2], sig=signal.SIGTERM)
    file = c.folder(R[2]) / "bans"
    CONTROL or file.write_bytes(flip(file.read_bytes()))
    c.start(R[2])
    c.ready(R[2], seconds=30)
    sleep(5)
    code, answer = c.call(R[0], "/v1/bans", timeout=20)
    assert code == 200, "no list of bans"
    bans = [b["prefix"] for b in answer["bans"]]
    return verdict(
        bans == [VICTIM + "/32"],
        (
            f"expected the ban of {VICTIM}; got {bans}, fresh {answer['fresh']}, and the lines "
            f"{[(a['action'], a['prefix']) for a in c.logged()]}"
        ),
    )


isolated(main)
