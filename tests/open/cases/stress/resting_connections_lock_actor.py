"""Promise (M1, T8, Q1): after an overload the cluster recovers by itself, and a node has places for clients and for
other nodes.
Trigger: with TLS, one burst of calls for /v1/bans comes to a replica that is no actor. All of those clients then go
away.
The actor has a low limit on files, so that a small burst will do.
Result: the replica keeps its idle connections, and the actor goes on refusing `status`, and often other replicas.
With --control the same calls come one after the other."""
import collections
import contextlib
import http.client
import json
import subprocess
from strain import CONTROL, R, Site, host, verdict
from nodes import isolated, sh, sleep
import ssl

HOST = "192.0.2.1"


class Secure(Site):
    def connect(self, n, timeout=10):
        self.trust = getattr(self, "trust", None) or ssl.create_default_context(cafile=self.root / "c/ca.pem")
        link = http.client.HTTPSConnection(HOST, self.port(n), timeout=timeout, context=self.trust)
        link.connect()
        return link

    def ask(self, link, path, body=None):
        link.request(
            "GET" if body is None else "POST",
            path,
            body and json.dumps(body),
            {"Authorization": "Bearer " + self.token},
        )

    def call(self, n, path, body=None, timeout=10):
        try:
            with contextlib.closing(self.connect(n, timeout)) as link:
                self.ask(link, path, body)
                answer = link.getresponse()
                return answer.status, json.loads(answer.read())
        except (OSError, http.client.HTTPException):
            return 0, {}


def main(root):
    sh(f"ip addr add {HOST}/32 dev lo")
    c = Secure(root, listeners=(), actions="actors = [0]")
    c.file.write_text(c.file.read_text().replace("127.0.0.1", HOST))
    c.before[R[0]] = ["prlimit", "--nofile=256"]
    c.up()
    sleep(2)
    if CONTROL:
        codes = [c.call(R[1], "/v1/bans")[0] for _ in range(300)]
    else:
        links = [c.connect(R[1], 30) for _ in range(300)]
        for link in links:
            c.ask(link, "/v1/bans")
        codes = []
        for link in links:
            with contextlib.closing(link), contextlib.suppress(OSError):
                codes.append(link.getresponse().status)
    print(collections.Counter(codes))
    sleep(15)
    print(
        subprocess.getoutput(f"ss -Htn state established sport = :{c.port(R[0])} | wc -l"),
        "connections are open at the actor",
    )
    status, order = c.call(R[0], "/v1/status"), c.call(R[2], "/v1/ban", {"prefix": host(5)})
    return verdict(
        "already open" not in f"{status}{order}",
        (
            "expected the actor to serve 15 s after the last client left; got "
            f"{status[0]} for its status, and {order} for a ban at another replica"
        ),
    )


isolated(main)
