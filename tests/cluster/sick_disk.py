"""Makes one node's folder hang or fail, by a library that is preloaded into the unchanged program."""

import subprocess

from harness import need

SOUND, HUNG, FAILING, FOLDER_FAILING, FULL = b"-", b"h", b"e", b"d", b"f"

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static const volatile char* state = "-";
static const char* folder;

__attribute__((constructor)) static void begin(void) {
  folder = getenv("SICK_FOLDER");
  state = mmap(NULL, 1, PROT_READ, MAP_SHARED, open(getenv("SICK_STATE"), O_RDONLY | O_CLOEXEC), 0);
}

static int fails(int fd, int writes) {
  if (*state == '-') return 0;
  char link[40], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, strlen(folder))) return 0;
  while (*state == 'h') usleep(2000);
  errno = *state == 'f' ? ENOSPC : EIO;
  return (*state == 'f' && writes) || *state == 'e' || (*state == 'd' && !strcmp(path, folder));
}

ssize_t write(int fd, const void* bytes, size_t size) {
  return fails(fd, 1) ? -1 : syscall(SYS_write, fd, bytes, size);
}
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) {
  return fails(fd, 1) ? -1 : syscall(SYS_pwrite64, fd, bytes, size, at);
}
int fsync(int fd) { return fails(fd, 0) ? -1 : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fails(fd, 0) ? -1 : syscall(SYS_fdatasync, fd); }
"""


class SickDisk:
    """Restarts the node on a disk that is sound at first."""

    def __init__(self, node, scratch):
        library, self.state = scratch / "sick_disk.so", scratch / f"{node.role}-{node.id}.state"
        if not library.exists():
            command = [need("cc"), "-shared", "-fPIC", "-o", library, "-x", "c", "-"]
            subprocess.run(command, input=SOURCE, text=True, check=True)
        self.state.write_bytes(SOUND)
        named = {"LD_PRELOAD": library, "SICK_FOLDER": node.data_dir.resolve(), "SICK_STATE": self.state}
        self.environment = {name: str(path) for name, path in named.items()}
        node.restart(environment=self.environment)

    def become(self, state):
        with open(self.state, "r+b") as file:
            file.write(state)
