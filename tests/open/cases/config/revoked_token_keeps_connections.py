"""Promise: someone who has no valid token cannot lock out those who have one (X7, X3).

Trigger: a faulty client with a `read` token has filled a replica's 1,024 connections, and polls on each. Its token
is revoked.
Result: its calls get 401, but its connections keep their places, so every other token still gets 503.
"""
import resource
import collections
import http.client
import ssl
import time
from site_rig import CONTROL, PREFIXES, Site, run, sleep, verdict


def main(root):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site, node = Site(root), "replica@0"
    token = site.add_token("dashboard", "read")
    site.found().must("apply")
    trust, (host, port) = ssl.create_default_context(cafile=site.desk / "ca.pem"), site.spec(node)["http"].split(":")
    links = [http.client.HTTPSConnection(host, int(port), timeout=5, context=trust) for _ in range(1030)]

    def poll(link):
        try:
            link.request("GET", "/v1/totals?prefix=" + PREFIXES[0], headers={"Authorization": "Bearer " + token})
            answer = link.getresponse()
            answer.read()
            return answer.status
        except (OSError, http.client.HTTPException):
            link.close()

    began = time.monotonic()
    if not CONTROL:
        print(collections.Counter(map(poll, links)))
    site.revoke("dashboard")
    for _ in range(3):
        answers = collections.Counter(map(poll, links))
        sleep(3)
    status = site.publish(node)
    assert time.monotonic() - began < 55, "the machine is so slow that idle connections were closed"
    return verdict(
        status == 200,
        "200 for a publish with a valid token",
        f"{status}, while the revoked client gets {dict(answers)}",
    )


run(main)
