"""Promise A17: the leader appends a JSON line for each ban.
Trigger: the disk of the JSON file fills in the middle of a line, and gets room again.
Result: the retried line is glued to the torn one, so the ban has no line that can be read. The control's disk has
room."""
import json
from ban_site import LIMIT, Site
from actions_rig import CONTROL, run
from nodes import sh, sleep


def main(root):
    (root / "log").mkdir()
    sh(f"mount -t tmpfs -o size={'1m' if CONTROL else '8k'} tmpfs {root}/log")
    (root / "log/actions.jsonl").write_text(json.dumps({"note": "x" * 4020}) + "\n")
    (root / "log/other").write_bytes(bytes(4096))
    site = Site(root, LIMIT + f'[actions]\njson_lines = "{root}/log/actions.jsonl"\n', speakers=()).up()
    site.order("ban", "10.0.1.7")
    sleep(2)
    (root / "log/other").unlink()
    sleep(4)
    lines, readable = site.lines("log/actions.jsonl")[1:], []
    sh(f"umount -l {root}/log")
    for line in lines:
        try:
            readable.append(json.loads(line)["action"])
        except ValueError:
            pass
    return "ban" not in readable, f"expected a readable line for the ban; got {lines}"


run(main)
