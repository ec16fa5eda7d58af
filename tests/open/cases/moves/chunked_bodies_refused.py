"""L15, and the limits of HTTP: bodies of over 128 KiB may take 64 MiB together.

Trigger: 80 jobs each send a publish of 170 kB in chunks, with no Content-Length, and their bodies overlap in time.
Result: some get 503, which says that bodies take 64 MiB. They take under 13 MiB.
With --control each states its length.
"""

import collections
import http.client
import json
import time
import tomllib

from inputs_site import CONTROL, Site, verdict

site = Site()
JOBS, PREFIXES = 80, [f"11.{n >> 8}.{n & 255}.0/24" for n in range(3000)]
site.init(PREFIXES, "[detect]\npps = 100000")
site.start()
address = tomllib.loads(site.file.read_text())["replica"][0]["http"]
token = (site.file.parent / "api-token").read_text().strip()
body = json.dumps({"counts": [{"prefix": prefix, "bytes": 100, "packets": 1} for prefix in PREFIXES]}).encode()
jobs = [http.client.HTTPConnection(address, timeout=20) for _ in range(JOBS)]
for job in jobs:
    job.putrequest("POST", "/v1/publish")
    job.putheader("Authorization", f"Bearer {token}")
    job.putheader("Content-Type", "application/json")
    job.putheader(*(("Content-Length", str(len(body))) if CONTROL else ("Transfer-Encoding", "chunked")))
    job.endheaders(body[:-1] if CONTROL else b"%x\r\n%s\r\n" % (len(body), body))
time.sleep(1)
statuses = collections.Counter()
for job in jobs:
    job.send(body[-1:] if CONTROL else b"0\r\n\r\n")
    statuses[job.getresponse().status] += 1
verdict(
    statuses[503] > 0,
    f"expected 200 for {JOBS} bodies that take {JOBS * len(body) >> 20} MiB together; got {dict(statuses)}",
)
