"""The page shows nothing outdated without a mark, and finds what it is asked for."""

import signal

import test_page
from harness import eventually, steady, write_capture
from test_page_slow import click, sign_in

browser = test_page.browser
SUM = '[[group]]\nname = "acme"\nprefixes = ["198.18.0.0/16"]\nsum_pps = 100\n'


def flooded(up, tmp_path, rules, victims=1):
    traffic = sorted(one for third in range(victims) for one in steady(f"198.18.{third}.7", 200, 0, 90))
    capture = write_capture(tmp_path / "in.pcap", traffic)
    prefixes = [f"198.18.{third}.0/24" for third in range(victims)]
    rules = "version = 1\n[detect]\nwindow_ms = 200\nhold_ms = 3000\n" + rules
    return up("--pcap", capture, replicas=1, prefixes=prefixes, rules=rules)


def test_bans_are_found_by_address_and_fit_the_window_and_a_doubt_about_one_stays(browser, up, tmp_path):
    cluster = up(replicas=1, rules=f'version = 1\n[actions]\njson_lines = "{tmp_path}/lines"\n')
    cluster.run("ban", "192.0.2.128/25", "--reason", 190 * "x")
    cluster.run("ban", "2001:db8::7")
    sign_in(browser, cluster)
    eventually(lambda: "2001:db8::7/128" in browser.text("#bans"))
    assert browser.evaluate("document.querySelector('#bans').getBoundingClientRect().right <= innerWidth")
    searches = {"192.0.2.200": ["/25"], "192.0.2.7": [], "32.1.13.184": [], "2001:0DB8:0:0:0:0:0:7": ["/128"]}
    for typed, found in searches.items():
        field = "document.querySelector('#ban-search')"
        browser.evaluate(f"Object.assign({field}, {{value: '{typed}'}}).dispatchEvent(new Event('input'))")
        assert [length for length in ("/25", "/128") if length in browser.text("#bans")] == found

    for witness in cluster.witnesses:
        witness.pause()
    browser.submit("#ban-prefix", "192.0.2.1")
    eventually(lambda: "ban of 192.0.2.1:" in browser.text("#outcome .unconfirmed"))
    assert "not confirmed" in browser.text("#outcome .unconfirmed")
    for witness in cluster.witnesses:
        witness.send(signal.SIGCONT)
    browser.submit("#ban-prefix", "192.0.2.2")
    eventually(lambda: "192.0.2.2" in browser.text("#outcome") and "Waiting" not in browser.text("#outcome"))
    assert "ban of 192.0.2.1:" in browser.text("#outcome .unconfirmed")
    click(browser, "#outcome button")
    assert "192.0.2.1:" not in browser.text("#outcome")


def test_a_sum_has_packets_and_neither_a_search_nor_a_report_outlives_its_cause(browser, up, tmp_path):
    cluster = flooded(up, tmp_path, SUM)
    eventually(lambda: [it for it in cluster.replicas[0].get("/v1/attacks")["attacks"] if it["sample"]])
    sign_in(browser, cluster)
    eventually(lambda: "pcap" in browser.text("#alerts") and "acme" in browser.text("#attacks"))
    downloads = {"behavior": "allow", "downloadPath": str(tmp_path / "saved")}
    browser.call("/goog/cdp/execute", {"cmd": "Browser.setDownloadBehavior", "params": downloads})
    click(browser, "#alerts button")
    eventually(lambda: list(tmp_path.glob("saved/*.pcap")))

    search = "document.querySelector('#attack-search').requestSubmit()"
    assert browser.evaluate(f"({search}, document.querySelector('#attacks').textContent)") == "Searching…"
    eventually(lambda: "acme" in browser.text("#attacks"))
    click(browser, "#attacks button")
    assert "acme" in browser.text("#report") and "Lasted active" in browser.text("#report")
    browser.evaluate("sessionStorage.setItem('token', 'revoked')")
    eventually(lambda: browser.text("#sign-in"))
    assert browser.text("#report") == ""


def test_attacks_on_a_later_page_end(browser, up, tmp_path):
    cluster = flooded(up, tmp_path, "pps = 100\n", victims=25)
    sign_in(browser, cluster)
    eventually(
        lambda: not browser.evaluate("document.querySelector('#attack-next').disabled")
        and "of" in browser.text("#attack-range")
    )
    click(browser, "#attack-next")
    assert browser.text("#attack-range").startswith("21 to ")
    assert "active" in browser.text("#attacks")
    rules = tmp_path / "rules.toml"
    rules.write_text(rules.read_text().replace("pps = 100", "pps = 100000"))
    cluster.run("reload")
    eventually(lambda: "active" not in browser.text("#attacks"))
    assert "198.18." in browser.text("#attacks")
