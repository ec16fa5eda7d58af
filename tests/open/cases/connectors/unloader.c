// Loads the shared library as a plugin's host would, publishes, closes the replica, unloads the library, and goes on.
// Each line of standard input lets it take its next step.
#include <dlfcn.h>
#include <stdio.h>
#include <tallycast/tallycast.h>
#include <unistd.h>

#define CALL(name) ((__typeof__(name)*)dlsym(library, #name))

static void report_and_wait(const char* step, int result) {
  printf("%s %d\n", step, result);
  (void)fflush(stdout);
  (void)getchar();
}

int main(int argc, char** argv) {
  void* const library = argc == 3 ? dlopen(argv[1], RTLD_NOW) : NULL;
  tallycast_replica* const replica = library ? CALL(tallycast_open)(argv[2], 0, NULL, 0) : NULL;
  if (!replica) {
    return 2;
  }
  while (!CALL(tallycast_ready)(replica)) {
    usleep(10000);
  }
  tallycast_adder* const adder = CALL(tallycast_make_adder)(CALL(tallycast_find_variable)(replica, "requests"));
  report_and_wait("ready", 0);
  CALL(tallycast_add)(adder, 0, 100, 1);
  report_and_wait("closed", (int)CALL(tallycast_close)(replica, 1000));
  report_and_wait("unloaded", dlclose(library));
  return 0;
}
