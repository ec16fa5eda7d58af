"""Promise: a token that has been replaced lets nobody in, and tokens change with no restart (X3, Y9).

Trigger: a cluster from before 0.9.0 has a `token_file`. Its token is replaced on every host, and the nodes reload.
Later a host joins.
Result: the witness gives it the token with which the witness started. The new host takes that one, and refuses the
new one.
"""
from site_rig import CONTROL, Site, edit, run, sleep, verdict


def main(root):
    site, old, new = Site(root, replicas="abcd"), "a" * 32, "b" * 32
    edit(site.file, "[service]\n", '[service]\ntoken_file = "shared-token"\n')
    (site.desk / "shared-token").write_text(old + "\n")
    site.found().must("apply")
    (site.desk / "shared-token").write_text(new + "\n")
    site.push()
    site.must("reload", token=site.admin)
    assert not site.accepting(old) and site.accepting(new) == site.nodes()
    if CONTROL:
        site.restart("witness@0")
    site.stop("replica@3")
    if site.join("d")[0] != 0:
        return verdict(True, "a refusal, or no node that takes the old token", "a refusal")
    site.start("replica@3")
    site.need_ready()
    sleep(3)
    return verdict(
        not site.accepting(old),
        "no node to take the old token",
        (
            f"{site.publish('replica@3', old)} for a publish with it, and {site.publish('replica@3', new)} with the"
            " new one"
        ),
    )


run(main)
