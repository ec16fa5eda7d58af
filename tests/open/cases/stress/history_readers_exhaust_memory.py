"""Promise (M1, H1, T8): no load makes memory grow without bound, `/v1/attacks` lists up to 10,000, and a node takes
1,024 clients.
Trigger: an actor has its full history. Up to 80 clients on slow links ask for it, one after the other, and are slow
to read it.
Result: each takes about 10 MiB of the replica's memory, so it grows by 512 MiB, and 1,024 would take 10 GiB.
With --control the clients ask for 100 attacks."""
import http.client
import json
import signal
from strain import CONTROL, R, Router, Site, host, verdict
from nodes import P, isolated, now


def main(root):
    c = Site(root, replicas=1, prefixes=11000).up()
    router, file = Router(), c.folder(R[0]) / "attacks"
    router.idle(1)
    router.flood([host(5)], 13)
    router.idle(5)
    c.kill(R[0], sig=signal.SIGTERM)
    record = [line for line in map(json.loads, file.read_text().splitlines()) if line["attack"]["victim"]][-1]
    file.write_text(
        "".join(json.dumps(record | {"serial": i + 1}).replace("10.0.5.", P(i)[:-4]) + "\n" for i in range(10000))
    )
    c.start(R[0])
    assert c.ready(seconds=40), "not ready"
    before, end, links = c.megabytes(R[0]), now() + 100, []
    while len(links) < 80 and now() < end and c.megabytes(R[0]) < before + 512:
        link = http.client.HTTPConnection("127.0.0.1", c.port(R[0]), timeout=60)
        link.request(
            "GET", f"/v1/attacks?count={100 if CONTROL else 10000}", headers={"Authorization": "Bearer " + c.token}
        )
        answer = link.getresponse()
        links.append((link, answer))
        for _, answer in links:
            answer.read(30000)
    grown = c.megabytes(R[0]) - before
    return verdict(grown < 512, f"expected under 512 MiB more memory; got {grown} MiB more with {len(links)} clients")


isolated(main)
