// Preloaded into a node, this makes one folder behave like a sick disk. The program itself is unchanged.
// SICK_FOLDER names the folder. The first byte of the file SICK_STATE says how it behaves just now:
//   '-' sound, 'h' writes and syncs hang, 's' each sync takes 300 ms, 'f' full, 'e' input/output errors, 'r' read-only.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const volatile char* state = "-";
static const char* folder;

__attribute__((constructor)) static void begin(void) {
  folder = getenv("SICK_FOLDER");
  const int file = folder ? open(getenv("SICK_STATE"), O_RDONLY | O_CLOEXEC) : -1;
  if (file >= 0) state = mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0), close(file);
}

static int fails(int fd, int syncs) {
  if (*state == '-') return 0;
  char link[40], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const size_t length = strlen(folder);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, length) ||
      (path[length] && path[length] != '/'))
    return 0;
  while (*state == 'h') usleep(2000);
  const char now = *state;
  if (now == 's' && syncs) usleep(300000);
  const int cause = now == 'e' ? EIO : syncs ? 0 : now == 'f' ? ENOSPC : now == 'r' ? EROFS : 0;
  return cause ? errno = cause : 0;
}

#define PASS(name, syncs, ...)               \
  static __typeof__(name)* real;             \
  if (!real) real = dlsym(RTLD_NEXT, #name); \
  return fails(fd, syncs) ? -1 : real(__VA_ARGS__)

ssize_t write(int fd, const void* bytes, size_t size) { PASS(write, 0, fd, bytes, size); }
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) { PASS(pwrite, 0, fd, bytes, size, at); }
ssize_t pwrite64(int fd, const void* bytes, size_t size, off64_t at) { PASS(pwrite64, 0, fd, bytes, size, at); }
int fsync(int fd) { PASS(fsync, 1, fd); }
int fdatasync(int fd) { PASS(fdatasync, 1, fd); }
