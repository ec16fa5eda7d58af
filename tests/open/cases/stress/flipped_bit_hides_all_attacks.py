"""Promise (H1, H4, R1): `/v1/attacks` lists the attacks, a damaged line is skipped, and a restart is safe with any
disk.
Trigger: one bit flips in one line of the file `attacks` of one stopped actor of three, so that "step_ms" reads
"step_mr".
Result: every replica answers 500 for the list, although two actors have it whole. With --control the file is whole."""
import signal
from strain import CONTROL, R, Router, Site, host, verdict
from nodes import isolated, sleep


def main(root):
    c = Site(root).up()
    router, file = Router(), c.folder(R[2]) / "attacks"
    router.idle(1)
    router.flood([host(5), host(6)], 4)
    router.idle(5)
    c.kill(R[2], sig=signal.SIGTERM)
    text = bytearray(file.read_bytes())
    assert b'"step_ms"' in text, "no rates were recorded"
    text[text.rindex(b'"step_ms"') + 7] ^= 0 if CONTROL else 1
    file.write_bytes(text)
    c.start(R[2])
    assert c.ready(R[2], seconds=40), "not ready"
    sleep(2)
    answers = [c.call(n, "/v1/attacks", timeout=20) for n in R[:3]]
    codes = [code for code, _ in answers]
    assert 200 in codes or 500 in codes, "no actor answered"
    return verdict(
        500 not in codes, f"expected the list at each replica; got {codes}, with {answers[0][1].get('error')}"
    )


isolated(main)
