"""Promise A20: an unban script that fails is run again until it succeeds, and status names it meanwhile.
Trigger: the unban script fails for some seconds. The operator ends the exemption with the call of the page's End
button.
Result: the unban is given up with no warning, so the script's block stays for good. The control lets the exemption
run."""
from ban_site import LIMIT, Site, until
from actions_rig import CONTROL, run
from nodes import sleep


def main(root):
    site = Site(root, LIMIT, speakers=())
    script = site.script(
        "notify",
        'echo "$4" >> calls\n[ -e broken ] && exit 1\nif [ "$4" = ban ]; then touch blocked; else rm -f blocked; fi',
    )
    site.rules(LIMIT + f'[actions.script]\npath = "{script}"\n')
    site.up().must("ban", "10.0.1.7")
    assert until((root / "blocked").exists, 10)
    (root / "broken").touch()
    site.must("unban", "10.0.1.7")
    sleep(2)
    code, answer = (0, {}) if CONTROL else site.order("unban", "10.0.1.7", for_ms=0)
    sleep(3)
    (root / "broken").unlink()
    lifted = until(lambda: not (root / "blocked").exists(), 20)
    return (
        not lifted and "warning" not in answer,
        f"expected a retry, or a warning; the block was lifted: {lifted}; calls {site.lines('calls')}; answer {answer}",
    )


run(main)
