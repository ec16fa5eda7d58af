"""The page, in a real browser."""

import re
import signal

import pytest
from browser import Browser
from harness import A, eventually, steady, write_capture
from packets import stream, udp, write_pcap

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
HIDDEN_BUTTONS = """[...document.querySelectorAll('#alerts button, #bans button')]
  .filter(b => b.getBoundingClientRect().right > b.closest('section').getBoundingClientRect().right)
  .map(b => b.textContent)"""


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
    for wrong in ("wrong", f"\u201c{cluster.token}\u201d"):
        browser.submit("#token", wrong)
        eventually(lambda: browser.text("#sign-in"))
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


def test_the_figures_turn_grey_when_the_replica_stands_still_however_long_its_calls_may_take(browser, up):
    cluster = up(replicas=1)
    browser.open(cluster.replicas[0].url)
    # No call is given up, as in a cluster whose regions are far apart.
    browser.evaluate("void (AbortSignal.timeout = () => new AbortController().signal)")
    browser.submit("#token", cluster.token)
    eventually(lambda: " ms" in browser.text("#freshness"))
    cluster.replicas[0].pause()
    try:
        eventually(lambda: "does not answer" in browser.text("#freshness"))
    finally:
        cluster.replicas[0].send(signal.SIGCONT)
    eventually(lambda: "does not answer" not in browser.text("#freshness"))


def test_the_page_names_the_victim_and_bans_and_unbans(browser, up, tmp_path):
    capture = write_pcap(tmp_path / "in.pcap", stream(lambda i: udp("192.0.2.7", 123, source=i), 1000, 0, 60))
    cluster = up("--pcap", capture, rules=f'{RULES}[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n')
    browser.open(cluster.replicas[2].url)
    browser.submit("#token", cluster.token)
    eventually(lambda: "192.0.2.7: 100%" in browser.text("#alerts") and "udp from port 123" in browser.text("#alerts"))
    for width in (1300, 1000, 500):
        browser.call("/window/rect", {"width": width, "height": 1000})
        assert "pcap" in browser.text("#alerts") and browser.evaluate(HIDDEN_BUTTONS) == []
    eventually(lambda: "192.0.2.7/32 an alert" in browser.text("#bans"))
    browser.submit("#ban-prefix", MARKUP)
    eventually(lambda: "is not a prefix" in browser.text("#outcome"))
    browser.submit("#ban-prefix", "198.51.100.9")
    eventually(lambda: "198.51.100.9/32 admin" in browser.text("#bans"))
    assert re.search(r"an alert none( 20\S+ \S+){2}.*admin none 20\S+ \S+ when unbanned", browser.text("#bans"), re.S)
    browser.submit("#ban-prefix", "198.51.100.0/24")
    eventually(lambda: "every address in 198.51.100.0/24" in browser.text("#confirm"))
    assert "/24" not in cluster.run("bans").stdout
    browser.evaluate("document.querySelector('#proceed').click()")
    eventually(lambda: "198.51.100.0/24 admin" in browser.text("#bans"))
    # A browser's window cannot be made as narrow as a phone.
    browser.evaluate("document.body.style.width = '390px'")
    assert browser.evaluate(HIDDEN_BUTTONS) == []
    browser.evaluate("document.querySelector('#bans button').click()")
    browser.evaluate("document.querySelector('#proceed').click()")
    eventually(lambda: "192.0.2.7/32 admin exempt, and over its limit" in browser.text("#bans"))
    assert "an alert" not in browser.text("#bans")
    assert browser.evaluate("document.images.length") == 0
