"""Promise: `check` refuses all that a node would, and `apply` refuses a bad file (Y12, Y2).

Trigger: one file gives a witness no `data_dir`, and another gives a stopped replica the address 0.0.0.0.
Result: both commands pass each file, and the node then refuses to start from what `join` writes.
"""
from site_rig import CONTROL, Site, run, until, verdict


def main(root):
    site = Site(root).found()
    site.must("apply")
    site.stop(*site.nodes("c"))
    sound, passed = site.file.read_text(), []
    for node, old, new in (
        ("witness@2", f'data_dir = "{site.data("witness@2")}"', ""),
        ("replica@2", f'address = "{site.spec("replica@2")["address"]}"', 'address = "0.0.0.0:7401"'),
    ):
        site.file.write_text(sound if CONTROL else sound.replace(old, new))
        codes = site.cli("check")[0], site.cli("apply")[0]
        site.join("c") if codes[1] == 0 else site.push("c")
        site.start(node, host="c")
        if until(lambda: site.procs[node].poll() is not None, 3) and 0 in codes:
            passed.append((codes, site.log(node, 1)))
        site.kill(node)
    return verdict(
        not passed, "`check` and `apply` to refuse what the node does", f"the exit statuses and errors {passed}"
    )


run(main)
