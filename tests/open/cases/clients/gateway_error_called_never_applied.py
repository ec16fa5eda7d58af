"""Promise: `variables publish` exits with 1 only if the counts were never applied. In Python only UnknownOutcome may
have
changed anything (T10, T11).
Trigger: a gateway passes a publish on, loses the answer, and gives its own 502 or 503 with a JSON body.
Result: the command exits with 1 and Python raises Unavailable, though the counts are saved. The advised retry
doubles them."""
import http.server
import sys
import threading
import time

from library_site import CONTROL, PREFIX, Site, judge, need

sys.path.insert(0, str(PREFIX / "lib/python3/dist-packages"))
import tallycast  # noqa: E402


def case():
    site = Site([("requests", 16, 1)], [""], served=[0]).up()

    class Gateway(http.server.BaseHTTPRequestHandler):
        status = 502

        def do_POST(self):
            site.call(0, self.path, self.rfile.read(int(self.headers["Content-Length"])))
            body = b"<html>no answer from upstream</html>" if CONTROL else b'{"error": "no answer from upstream"}'
            self.send_response(self.status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 7900), Gateway).serve_forever, daemon=True).start()
    url = "http://127.0.0.1:7900"
    code, _ = site.cli("variables", "publish", "requests", "1:1:1", url=url)
    Gateway.status, raised = 503, None
    try:
        tallycast.Client(url, site.token).variable("requests").publish({2: (1, 1)})
    except Exception as error:
        raised = type(error).__name__
    time.sleep(0.2)
    need(site.read(0, "requests", [1, 2])[0] == [1, 1], "the publishes did not arrive")
    return (code, raised) == (
        3,
        "UnknownOutcome",
    ), f"Both were saved. Expected exit 3 and UnknownOutcome; got exit {code} and {raised}."


judge(case)
