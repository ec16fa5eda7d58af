"""Promise (S4, R5): once two witnesses have outlived the third, either may restart.
Trigger: the third has exited because its disk is full, and is outlived. A supervisor starts it once more, and it
exits again.
Then a healthy witness restarts with its own folder.
Result: nothing is saved until the full disk is mended. With --control the full witness is not started again."""
import signal
from ward import CONTROL, FULL, W, Ward, verdict
from nodes import isolated, now, until


def main(root):
    c = Ward(root).up()
    c.disk(W[2], FULL)
    assert until(lambda: not c.alive(W[2]), 10), "the full witness does not exit"
    assert until(lambda: all("outlived" in str(c.problems(w)) for w in W[:2]), 15), "it is not outlived"
    if not CONTROL:
        c.start(W[2])
        until(lambda: not c.alive(W[2]), 5)
    c.kill(W[0], sig=signal.SIGTERM)
    c.start(W[0])
    saves, end, runs = False, now() + 30, 0
    while not saves and now() < end:
        saves = c.saves(seconds=4)
        if not saves and not CONTROL and not c.alive(W[2]):
            c.start(W[2])
            runs += 1
    return verdict(
        saves,
        (
            f"expected the two healthy witnesses to save within 30 s; they {'do' if saves else 'save nothing'}, over"
            f" {runs} more runs of the full one"
        ),
    )


isolated(main)
