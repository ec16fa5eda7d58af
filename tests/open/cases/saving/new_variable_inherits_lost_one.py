"""Promise (R16, V10, S3): with two folders lost, the witnesses get every change of the register back or wait. Totals
hold only what was published to them.
Trigger: while witness 2 is down, a variable is added and published to at replica 0, which is then replaced with an
empty folder.
Witnesses 0 and 1 lose their folders, and all three are started, as the manual says.
Result: saving resumes with nothing reported, the variable is gone, and the next new variable has its totals, marked
fresh.
With --control replica 1 has listed the variables once."""
import shutil
import signal
from ward import CONTROL, R, W, Ward, verdict
from nodes import isolated, sleep


def main(root):
    c = Ward(root).up()
    c.kill(W[2])
    assert (
        c.cli("variables", "add", "errors", "--keys", 64)[0] == 0 and c.put(0, "errors", {7: (1500, 3)}) == 200
    ), "set-up"
    if CONTROL:
        c.call(R[1], "/v1/variables")
    c.kill(R[0], sig=signal.SIGTERM), shutil.rmtree(c.folder(R[0])), c.start(R[0])
    assert c.ready(R[0]) and c.saves(), "the replica does not return"
    c.kill(W[0], W[1])
    for w in W[:2]:
        shutil.rmtree(c.folder(w))
    c.start(*W[:3])
    if not c.saves(seconds=20):
        return verdict(True, "the witnesses wait")
    sleep(1)
    print(c.cli("status")[1].splitlines()[-1])
    assert c.cli("variables", "add", "logins", "--keys", 64)[0] == 0, "the second variable was not added"
    errors, logins = c.get(1, "errors", [7]), c.get(1, "logins", [7])
    return verdict(
        errors[1] == {7: (1500, 3)} and logins[1] == {7: (0, 0)},
        f"expected (1500, 3) in errors and zero in logins; got {errors} and {logins}",
    )


isolated(main)
