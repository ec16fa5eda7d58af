"""An actor that cannot know of the latest unbans starts no ban."""

import shutil
import time

from harness import A, eventually
from test_actors import bans, outputs  # noqa: F401
from test_keys import paused
from test_orders import order, unban_without
from test_rules import VICTIM, exporting, flagged
from test_shard_down import OTHERS
from test_unread_keys import flooding

NEIGHBOUR, EARLIER = "192.0.2.2/32", "192.0.2.3/32"


def await_problem(replica, words):
    eventually(lambda: words in str(replica.get("/v1/status")["problems"]))


def announced(outputs):  # noqa: F811
    return {route for verb, route in outputs.speaker.commands() if verb == "announce"}


def test_an_actor_that_is_cut_off_keeps_its_bans_and_starts_none(up, outputs):  # noqa: F811
    cluster = up(rules=outputs.rules("linger_ms = 200_000"))
    alone, *others = cluster.replicas
    with exporting(cluster, rate=100) as sample:
        with flooding(sample, EARLIER):
            eventually(lambda: EARLIER in announced(outputs))
        with paused([alone]):
            unban_without(["replica 0"], others[0], VICTIM, request="lift")
            for node in others + cluster.witnesses:
                node.stop()
        await_problem(alone, "keeps its bans and starts no new one")
        with flooding(sample, VICTIM), flooding(sample, NEIGHBOUR):
            eventually(lambda: NEIGHBOUR.removesuffix("/32") in str(alone.get("/v1/peer/attacks")))
            time.sleep(2)
            assert outputs.speaker.commands() == [("announce", EARLIER)]
            for node in others + cluster.witnesses:
                node.start()
            eventually(lambda: NEIGHBOUR in announced(outputs))
            eventually(lambda: order(others[0], "unban", VICTIM, request="lift"))
            assert announced(outputs) == {EARLIER, NEIGHBOUR}


def test_an_actor_with_no_folder_bans_nothing_until_it_has_the_orders(up, outputs):  # noqa: F811
    text = outputs.rules("linger_ms = 200_000")
    cluster = up("--shards", 2, "--spare-keys", 2, replicas=1, prefixes=[*OTHERS, A], rules=text)
    actor = cluster.replicas[0]
    cluster.run("ban", VICTIM)
    cluster.run("unban", VICTIM)
    with exporting(cluster, rate=100) as sample, flooding(sample, VICTIM):
        with paused(cluster.witnesses[:3]):
            actor.stop()
            shutil.rmtree(actor.data_dir)
            outputs.speaker.restart()
            actor.start()
            await_problem(actor, "so it enforces no ban")
            eventually(lambda: A in flagged(actor))
            time.sleep(3)
        with flooding(sample, NEIGHBOUR):
            eventually(lambda: NEIGHBOUR in bans(actor) and actor.get("/v1/bans")["exemptions"][0]["over_limit"])
            assert eventually(announced, outputs) == {NEIGHBOUR}
