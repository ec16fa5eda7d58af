"""A call that finds no memory throws std::bad_alloc, and the program lives on.

A program with its own operator new fails each allocation of Replica::observe in turn. One failure inside a hash table
of the meter crashes it. With --control none fails.
"""
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

SOURCE = """
#include <cstdlib>
#include <tallycast/replica.hpp>

thread_local long left = -1;
void* operator new(std::size_t bytes) { return left-- == 0 ? throw std::bad_alloc() : std::malloc(bytes); }

int main(int argc, char**) {
  const tallycast::Cluster cluster = tallycast::load_cluster("cluster.toml");
  for (long granted = argc > 1 ? -1 : 0;; ++granted) {
    tallycast::Replica replica(cluster, 0);
    tallycast::RateMeter meter{tallycast::RatePlan({.limit = {.rate = {.packets_per_s = 1000}}}), {}};
    try {
      left = granted;
      replica.observe(meter);
      std::_Exit(0);
    } catch (const std::bad_alloc&) {
      replica.stop({});
    }
  }
}
"""


def main(folder):
    build = Path(os.environ["TALLYCAST"]).parent
    subprocess.run(["cmake", "--install", build, "--prefix", folder], check=True, stdout=subprocess.DEVNULL)
    shutil.copy(Path(__file__).resolve().parents[4] / "examples/cluster.toml", folder)
    (folder / "cluster.key").write_text(secrets.token_hex(32))
    (folder / "cluster.key").chmod(0o600)
    (folder / "main.cpp").write_text(SOURCE)
    (folder / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(short CXX)\nfind_package(tallycast REQUIRED)\n"
        "add_executable(short main.cpp)\ntarget_link_libraries(short tallycast::tallycast)\n"
    )
    for argv in (["-B", "build", f"-DCMAKE_PREFIX_PATH={folder}"], ["--build", "build"]):
        subprocess.run(["cmake", *argv], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    status = subprocess.run([folder / "build/short", *sys.argv[1:]], cwd=folder, check=False).returncode
    print(f"Expected the program to live; it ended with {status}.")
    return int(status != 0)


with tempfile.TemporaryDirectory() as name:
    sys.exit(main(Path(name)))
