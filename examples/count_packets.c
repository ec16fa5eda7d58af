// A packet loop in C: counts packets as replica 0, then prints the network-wide total of their key.
// Build it with: cc count_packets.c -o count_packets $(pkg-config --cflags --libs tallycast)
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <threads.h>

#include <tallycast/tallycast.h>

static int fail(void) {
  fprintf(stderr, "count_packets: %s\n", tallycast_last_error());
  return 1;
}

static void pause_briefly(void) { thrd_sleep(&(struct timespec){.tv_nsec = 10000000}, NULL); }

int main(int argc, char** argv) {
  if (argc != 3) {
    fputs("usage: count_packets CLUSTER_FILE PACKETS\n", stderr);
    return 2;
  }
  tallycast_replica* replica = tallycast_open(argv[1], 0, NULL, 0);
  tallycast_variable* requests = replica ? tallycast_find_variable(replica, "requests") : NULL;
  // Each packet thread has an adder of its own.
  tallycast_adder* adder = requests ? tallycast_make_adder(requests) : NULL;
  if (adder == NULL) {
    return fail();
  }

  const uint32_t key = 1000;
  tallycast_counts before = {0};
  while (tallycast_read(requests, &key, 1, &before, NULL) != TALLYCAST_OK) {
    pause_briefly();
  }
  const uint64_t packets = strtoull(argv[2], NULL, 10);
  for (uint64_t i = 0; i < packets; ++i) {
    tallycast_mark(adder, 0);
    tallycast_add(adder, key, 1500, 1);
  }
  tallycast_free_adder(requests, adder);

  tallycast_counts total = {0};
  while (tallycast_read(requests, &key, 1, &total, NULL) != TALLYCAST_OK || total.packets < before.packets + packets) {
    pause_briefly();
  }
  printf("packets: %" PRIu64 "\n", total.packets);
  return tallycast_close(replica, 2000) == TALLYCAST_OK ? 0 : 1;
}
