"""Promise: the removal of a token takes effect at once (Y3, X3).

Trigger: a slow client has sent the headers of an order. Its token is revoked, and it sends the body 15 s later.
Result: the order is carried out, in the name of the revoked token.
"""
import contextlib
import http.client
import ssl
from site_rig import ACTING, CONTROL, Site, run, sleep, verdict


def main(root):
    site = Site(root, rules=ACTING)
    token = site.add_token("leaver")
    site.found().must("apply")
    host, port = site.spec("replica@0")["http"].split(":")
    link = http.client.HTTPSConnection(
        host, int(port), timeout=20, context=ssl.create_default_context(cafile=site.desk / "ca.pem")
    )
    body = b'{"prefix": "198.51.100.7"}'

    def begin():
        link.request("POST", "/v1/ban", headers={"Authorization": "Bearer " + token, "Content-Length": len(body)})

    steps = [begin, lambda: (sleep(0.5), site.revoke("leaver"))]
    [step() for step in (steps[::-1] if CONTROL else steps)]
    sleep(15)
    status = 0
    with contextlib.suppress(OSError, http.client.HTTPException):
        link.send(body)
        status = link.getresponse().status
    return verdict(not site.bans(), "no ban", f"{status}, and the bans {site.bans()}")


run(main)
