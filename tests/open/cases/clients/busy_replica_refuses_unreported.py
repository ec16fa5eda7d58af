"""Promise: while a replica refuses publishes, every meter reports it as a silent ingress (W4, docs/library.md).
Trigger: 512 publishes wait at the packaged replica of a library's cluster, so it refuses those of a flood with 503.
Result: the flood is not flagged, and neither that replica nor a meter reports the refusals."""
import json
import resource
import socket
import time

from library_site import CONTROL, InC, Site, judge, need


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    site = Site(
        [("requests", 16, 1)], ["", ""], served=[0], more='[[limit]]\nvariable = "requests"\npackets_per_s = 1000\n'
    ).up()
    meter = InC(site.file, 1)
    clients = [socket.create_connection(("127.0.0.1", 7400)) for _ in range(100 if CONTROL else 512)]
    body, wanted = json.dumps({"counts": [{"key": 0, "bytes": 1, "packets": 0}]}), 200 if CONTROL else 503
    judged = 0
    for key in range(1, 4 if CONTROL else 13):
        time.sleep(3)
        at = time.time() + 0.98
        for client in clients:
            client.sendall(
                f"POST /v1/publish?variable=requests&from={at}&to={at} HTTP/1.1\r\nHost: replica\r\n"
                f"Authorization: Bearer {site.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
        time.sleep(max(0, at - 0.4 - time.time()))
        statuses = []
        while (now := time.time()) < at - 0.15:
            statuses.append(site.publish(0, "requests", {key: 10_000}, f"&from={now - 0.005}&to={now}")[0])
        if set(statuses) != {wanted}:
            continue
        judged, flagged, told = judged + 1, False, False
        while time.time() < at + 1.9:
            flagged |= meter.is_over("requests", key)
            told |= (
                "publishes_refused" in str(site.call(0, "/metrics")[1]) or "in time from replica 0" in meter.problems()
            )
            time.sleep(0.05)
        if not flagged and not told:
            return (
                False,
                (
                    f"Expected a flag or a report; {statuses.count(503)} publishes of a flood were refused, and neither"
                    " came."
                ),
            )
    need(judged, "no try went as planned")
    return True, f"Expected a flag or a report; one came in each of {judged} tries."


judge(case)
