"""A replica whose host has no thread to spare runs on, and takes a change once there is one."""

import signal
import subprocess

import pytest
from harness import eventually, need
from test_rules import rules

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(void* thread, void* settings, void* work, void* argument) {
  int (*real)(void*, void*, void*, void*) = dlsym(RTLD_NEXT, "pthread_create");
  return access(getenv("NO_THREADS"), F_OK) == 0 ? EAGAIN : real(thread, settings, work, argument);
}
"""


@pytest.mark.parametrize("change", ["actor", "input"])
def test_a_change_that_needs_a_thread_is_reported_and_taken_later(up, tmp_path, change):
    actions = f'[actions]\njson_lines = "{tmp_path}/lines"\nactors = '
    cluster = up(replicas=2, rules=rules(actions + "[0]"))
    replica, library, flag = cluster.replicas[1], tmp_path / "no_threads.so", tmp_path / "no-threads"
    command = [need("cc"), "-shared", "-fPIC", "-o", library, "-x", "c", "-"]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    replica.restart(environment={"LD_PRELOAD": str(library), "NO_THREADS": str(flag)})
    if change == "actor":
        (tmp_path / "rules.toml").write_text(rules(actions + "[0, 1]"))
    else:
        port = replica.url.rpartition(":")[2]
        cluster.file.write_text(f'{cluster.file.read_text()}\n[[input]]\nreplicas = [1]\nsflow = "127.0.0.2:{port}"\n')
    flag.touch()
    replica.send(signal.SIGHUP)
    eventually(lambda: replica.gone() or "not reloaded in full" in replica.log.read_text())
    flag.unlink()
    assert "cannot start a thread" in " ".join(replica.get("/v1/status")["problems"])
    assert replica.call("/v1/reload", "")[0] == 200
    eventually(lambda: "cannot start" not in " ".join(replica.get("/v1/status")["problems"]))
