// A forwarding loop in C: drops a tenant's packets once its network-wide rate is over the cluster file's limit.
// Build it with: cc drop_floods.c -o drop_floods -ltallycast
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>

#include <tallycast/tallycast.h>

enum { kTenant = 999, kBatch = 1000, kMostEvents = 16 };

int main(int argc, char** argv) {
  if (argc != 2) {
    fputs("usage: drop_floods CLUSTER_FILE\n", stderr);
    return 2;
  }
  tallycast_replica* replica = tallycast_open(argv[1], 0, NULL, 0);
  tallycast_variable* requests = replica ? tallycast_find_variable(replica, "requests") : NULL;
  tallycast_adder* adder = requests ? tallycast_make_adder(requests) : NULL;
  if (adder == NULL) {
    fprintf(stderr, "drop_floods: %s\n", tallycast_last_error());
    return 1;
  }

  // The tenant floods until its packets are dropped. Its flag then falls after the hold time.
  uint64_t dropped = 0;
  struct pollfd news = {.fd = tallycast_event_fd(replica), .events = POLLIN};
  for (bool has_fallen = false; !has_fallen;) {
    const int batch = dropped == 0 ? kBatch : 0;
    tallycast_mark(adder, 0);
    for (int packet = 0; packet < batch; ++packet) {
      // A packet that is dropped counts too, or the flag would fall while the flood goes on.
      tallycast_add(adder, kTenant, 1500, 1);
      dropped += tallycast_is_over(requests, kTenant);
    }

    tallycast_event events[kMostEvents];
    const size_t count = poll(&news, 1, 1) > 0 ? tallycast_take_events(replica, events, kMostEvents) : 0;
    for (size_t i = 0; i < count; ++i) {
      has_fallen = events[i].kind == TALLYCAST_UNDER;
      printf("%s: %" PRIu32 "\n", has_fallen ? "under" : "over", events[i].key);
    }
  }
  printf("dropped: %" PRIu64 "\n", dropped);
  return tallycast_close(replica, 2000) == TALLYCAST_OK ? 0 : 1;
}
