"""Headless Chromium, driven through ChromeDriver's WebDriver calls."""

import base64
import http.client
import json
import os
import re
import subprocess

from harness import PATIENCE_S, need

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
--disable-component-update --disable-sync --disable-dev-shm-usage --hide-scrollbars --window-size=1240,1000""".split()
LOOPBACK_ONLY = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"


class Browser:
    def __init__(self, profile, *more):
        flags = [*FLAGS, LOOPBACK_ONLY, f"--user-data-dir={profile}"] + (["--no-sandbox"] if os.geteuid() == 0 else [])
        options = {"binary": need("chromium"), "args": [*flags, *more]}
        self.driver = subprocess.Popen([need("chromedriver"), "--port=0"], stdout=subprocess.PIPE, text=True)
        self.port = next(
            int(found[1]) for line in self.driver.stdout if (found := re.search(r"successfully on port (\d+)", line))
        )
        self.session = "/session"
        wanted = {"goog:chromeOptions": options, "goog:loggingPrefs": {"browser": "ALL"}}
        self.session += "/" + self.call("", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]

    def call(self, path, body=None, method="POST"):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=PATIENCE_S)
        connection.request(method, self.session + path, None if body is None else json.dumps(body))
        response = connection.getresponse()
        value = json.load(response)["value"]
        connection.close()
        assert response.status == 200, value
        return value

    def open(self, url):
        self.call("/url", {"url": url})

    def element(self, selector):
        (reference,) = self.call("/element", {"using": "css selector", "value": selector}).values()
        return f"/element/{reference}"

    def text(self, selector):
        """Only what is visible."""
        return self.call(self.element(selector) + "/text", method="GET")

    def submit(self, selector, text):
        self.call(self.element(selector) + "/clear", {})
        self.call(self.element(selector) + "/value", {"text": text + "\n"})

    def box(self, selector):
        """In the window's coordinates, after scrolling to it."""
        return self.evaluate(
            f"(e => (e.scrollIntoView(), e.getBoundingClientRect()))(document.querySelector({json.dumps(selector)}))"
        )

    def mouse(self, *actions):
        """Real events: "pointerDown", "pointerUp", or a selector to move to."""
        steps = []
        for action in actions:
            if action.startswith("pointer"):
                steps.append({"type": action, "button": 0})
            else:
                box = self.box(action)
                x, y = (box["left"] + box["right"]) / 2, (box["top"] + box["bottom"]) / 2
                steps.append({"type": "pointerMove", "x": int(x), "y": int(y), "duration": 0})
        self.call("/actions", {"actions": [{"type": "pointer", "id": "mouse", "actions": steps}]})

    def evaluate(self, expression):
        return self.call("/execute/sync", {"script": f"return {expression}", "args": []})

    def console(self):
        """Leaves out what the browser says of its own start page."""
        messages = [entry["message"] for entry in self.call("/se/log", {"type": "browser"})]
        return [message for message in messages if not message.startswith("chrome://")]

    def screenshot(self):
        return base64.b64decode(self.call("/screenshot", method="GET"))

    def close(self):
        self.call("", method="DELETE")
        self.driver.terminate()
        self.driver.communicate()
