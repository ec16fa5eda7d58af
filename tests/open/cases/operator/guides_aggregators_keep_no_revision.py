"""Promise Y6: nodes never go back to an earlier revision, and start from their stored one while the others are down.
Trigger: aggregators are added as docs/deploy.md says, a token is revoked by `apply`, and the power fails. An aggregator
starts first, with its disk whole. The control gives the aggregators a `data_dir`, which the guide's tables lack.
Result: the aggregator has stored no revision. It runs by its host's old files, and accepts the revoked token.
"""
import re

from operator_rig import CONTROL, Site, main, until


def case():
    site = Site(begin=False)
    token = re.search("[0-9a-f]{64}", site.do("tokens", "add", "alice", "--role", "read", ok=True).text)[0]
    site.begin()

    def restart_each(*roles):
        for node in site.nodes(*roles):
            site.stop(node)
            site.start(node)
            site.wait(node)

    text = site.file.read_text().replace("[[replica]]\n", '[[replica]]\ntakes = "sums"\n')
    for host in site.hosts:
        text += f'\n[[aggregator]]\naddress = "192.0.2.{host}:7410"\nhttp = "192.0.2.{host}:7410"\n'
        text += 'data_dir = "data/aggregator"\n' if CONTROL else ""
    site.file.write_text(text)
    if site.do("check").returncode:
        return False, "the tables were refused"
    site.push()
    restart_each("switch", "witness")
    site.start(*site.nodes("aggregator"))
    site.wait(*site.nodes("aggregator"))
    restart_each("replica")
    site.do("tokens", "remove", "alice", ok=True)
    site.do("apply", ok=True)
    assert site.call("aggregator@0", "/v1/status", token=token)[0] == 401
    site.kill(*site.nodes())
    site.start("aggregator@0")
    status = until(lambda: site.call("aggregator@0", "/v1/status", token=token)[0], 10)
    assert status, "the aggregator does not answer"
    return status == 200, f"expected the revoked token to be refused; got {status}"


main(case)
