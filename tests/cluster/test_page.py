"""The page, in a real browser."""

import pytest
from browser import Browser
from harness import A, eventually, steady, write_capture

MARKUP = "<img src=x onerror=alert(1)>"
RULES = f"""version = 1
[detect]
window_ms = 200
pps = 200
[[group]]
name = "{MARKUP}"
prefixes = ["{A}"]
sum_pps = 200
"""


@pytest.fixture
def browser(tmp_path):
    chromium = Browser(tmp_path / "profile")
    yield chromium
    chromium.close()


def test_the_page_shows_traffic_and_alerts_and_says_when_they_are_stale(browser, up, tmp_path):
    cluster = up("--pcap", write_capture(tmp_path / "in.pcap", steady("192.0.2.1", 1000, 0, 120)), rules=RULES)
    replica = cluster.replicas[0]

    def shows(selector, text):
        eventually(lambda: text in browser.text(selector))

    def dimmed():
        return browser.evaluate("getComputedStyle(document.querySelector('.figures')).opacity < 1")

    browser.open(replica.url)
    browser.submit("#token", "wrong")
    shows("#freshness", "the token was refused")
    browser.submit("#token", cluster.token)
    shows("#top", A)
    shows("#alerts", f"sum of {MARKUP}")
    shows("#ready", "8 of 8")
    shows("#freshness", "Fresh")
    eventually(lambda: not dimmed() and browser.evaluate("document.querySelector('#plot path').getTotalLength() > 0"))
    assert browser.evaluate("document.images.length") == 0
    assert all(
        url.startswith(replica.url)
        for url in browser.evaluate("performance.getEntriesByType('resource').map(e => e.name)")
    )
    assert [message for message in browser.console() if "401" not in message] == []

    for switch in cluster.switches:
        switch.stop()
    shows("#freshness", "STALE")
    shows("#problems", "switch 0, switch 1: No answer")
    assert dimmed()
    replica.stop()
    shows("#freshness", "does not answer")
    assert dimmed()
