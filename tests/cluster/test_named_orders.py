"""An order changes only what it names, and a damaged file of bans changes nothing."""

import json
import shutil
import signal

from harness import eventually
from test_actors import HOST, bans, outputs  # noqa: F401
from test_orders import NET, order
from test_page import browser  # noqa: F401

SCRUB = '[[response]]\nname = "scrub"\nannounce_length_v4 = 24\nnext_hop_v4 = "192.0.2.9"\n'


def test_the_page_resumes_a_diversion_as_it_was_ordered(browser, up, tmp_path, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules("actors = [0]") + SCRUB)
    actor = cluster.replicas[0]
    eventually(lambda: order(actor, "ban", HOST, request="first", response="scrub", for_ms=7_200_000, reason="ticket"))
    cluster.run("backup", tmp_path / "backup")
    actor.stop()
    shutil.rmtree(actor.data_dir)
    cluster.run("restore", tmp_path / "backup")
    actor.start()
    eventually(lambda: actor.get("/v1/bans")["suspended"])
    browser.open(actor.url)
    browser.submit("#token", cluster.token)
    eventually(lambda: f"{NET} admin: ticket scrub, suspended" in browser.text("#bans"))
    assert "when unbanned" not in browser.text("#bans")
    browser.evaluate("document.querySelectorAll('#bans button')[1].click()")
    browser.evaluate("document.querySelector('#proceed').click()")
    (ban,) = eventually(lambda: actor.get("/v1/bans")["bans"])
    assert (ban["prefix"], ban["ordered"], ban["response"], ban["reason"]) == (NET, HOST, "scrub", "ticket")
    assert ban["ends"] is not None
    ending = json.dumps({"prefix": NET, "exempt": True, "for_ms": 0})
    eventually(lambda: actor.call("/v1/unban", ending)[0] == 404)


def test_an_actor_reports_a_damaged_or_unreadable_file_and_keeps_the_ban(up, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules())
    actor, file = cluster.replicas[2], cluster.replicas[2].data_dir / "bans"
    eventually(lambda: order(cluster.replicas[0], "ban", HOST, request="first"))
    eventually(lambda: file.exists() and HOST in file.read_text())
    actor.stop(signal.SIGTERM)
    file.write_text(file.read_text().replace(HOST, "192.0.2.6/32"))
    actor.start()
    eventually(lambda: "was damaged" in str(actor.get("/v1/status")["problems"]))
    eventually(lambda: "192.0.2.6" not in file.read_text())
    actor.stop()
    file.unlink()
    file.symlink_to(file)
    actor.start()
    eventually(lambda: "cannot read" in str(actor.get("/v1/status")["problems"]))
    assert file.is_symlink()
    file.unlink()
    eventually(lambda: file.exists() and HOST in file.read_text())
    assert list(eventually(bans, actor)) == [HOST] and set(outputs.told()) == {"192.0.2.7 ban"}
