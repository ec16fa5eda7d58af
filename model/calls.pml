/* A call that takes several updates is in a node's totals whole or not at all.
 *
 * One life publishes a call of three updates and then one of a single update. It may die at any moment. Updates are
 * lost, repeated and reordered without limit: a node may get any update that has been sent, as long as the publisher
 * lives or it is still in the network, and any that another node has applied. A node may forget what waits at any time.
 * witnesses.pml shows that what two disks have stays saved, with a whole call for one of its updates, so no disk fails here.
 *
 * Nodes 0 and 1 are witnesses. Node 2 is a replica that takes the updates in TAKES, a bit mask, and knows the topics of
 * the others from manifests.
 *
 * Parameters:
 *   TAKES   15 for all. 13 leaves out the middle of the large call, 14 its start, and 11 its end.
 *   NO_...  switches one rule off, and the search must then fail
 */

#define LAST 4
#define REPLICA 2
#define BIT(n) (1 << ((n) - 1))
#define UP_TO(n) ((1 << (n)) - 1)
#define END_OF_CALL(n) ((n) >= 1 && (n) <= 3 -> 3 : (n))
#define TAKEN_BY(w) (w == REPLICA -> TAKES : 15)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Node {
  byte through; /* applied up to here */
  byte early;   /* the updates that wait, as a bit mask */
  byte disk;    /* at a witness */
  byte saved;   /* known to be on two disks up to here */
  byte summed
}

Node node[3];
byte sent;           /* the publisher's updates up to here have left it */
byte lost;           /* and these are no longer in the network */
bool dead;
byte n, end;         /* scratch, zero between steps */

#define SAVED MIN(node[0].disk, node[1].disk)
#define WAITS(w, k) (node[w].early & BIT(k))

/* What it does not take, it passes once that is saved. */
#define PASSES(w, k) (!(TAKEN_BY(w) & BIT(k)) && k <= node[w].saved)
#define HAS_COME(w, k) (k <= node[w].through || WAITS(w, k) || PASSES(w, k))
#if defined(NO_GATHERING)
#define IS_WHOLE(w, k) true
#elif defined(NO_LOOKING_PAST_OTHER_TOPICS)
#define IS_WHOLE(w, k) (k > 3 || (HAS_COME(w, 2) && (!(TAKEN_BY(w) & BIT(2)) || HAS_COME(w, 3))))
#else
#define IS_WHOLE(w, k) (k > 3 || (HAS_COME(w, 2) && HAS_COME(w, 3)))
#endif

#ifdef NO_ROUNDING_UP
#define SAVED_WITH(k) (k)
#else
#define SAVED_WITH(k) END_OF_CALL(k)
#endif

/* One turn of a node's thread, after which anybody may read. */
inline settle(w) {
  do
  :: node[w].through < LAST ->
     n = node[w].through + 1;
     if
     :: WAITS(w, n) && node[w].saved >= n -> node[w].saved = MAX(node[w].saved, SAVED_WITH(n))
     :: else
     fi;
     if
     :: (WAITS(w, n) && IS_WHOLE(w, n)) || PASSES(w, n) ->
        node[w].early = node[w].early & ~BIT(n);
        node[w].through = n
     :: else -> break
     fi
  :: else -> break
  od;
  /* Only the updates that it takes say where their call ends. */
  end = MIN(node[w].through, node[w].saved);
  if
  :: end <= 3 && (UP_TO(end) & TAKEN_BY(w)) -> node[w].saved = MAX(node[w].saved, SAVED_WITH(end))
  :: else
  fi;
  node[w].summed = MIN(node[w].through, node[w].saved)
}

bool whole = true, durable = true, open = true;

inline check() {
  for (n : 0 .. 2) {
    end = UP_TO(node[n].summed) & TAKEN_BY(n) & 7;
    /* P1. */
    whole = end == 0 || end == (TAKEN_BY(n) & 7);
    assert(whole);
    /* P6. So rounding up never adds what is not saved. */
    durable = node[n].summed <= SAVED && node[n].saved <= SAVED;
    assert(durable)
  }
  /* P10. A new life follows the end that two disks have, and a proof waits until the totals cover a disk. */
  open = !dead || (node[0].disk == END_OF_CALL(node[0].disk) && node[1].disk == END_OF_CALL(node[1].disk));
  assert(open);
  n = 0; end = 0
}

#define STEP(guard, action) d_step { guard -> action; check() }

#define IS_TO_BE_HAD(k) (k <= sent && (!dead || !(lost & BIT(k)) || k <= MAX(node[0].through, node[1].through)))

/* A publisher hands out acknowledgments one update at a time, so word of saving may end within a call. */
#define WITH_UPDATE(w, k) \
  :: STEP(IS_TO_BE_HAD(k) && k > node[w].through && (TAKEN_BY(w) & BIT(k)), \
          printf("node %d gets update %d\n", w, k); node[w].early = node[w].early | BIT(k); settle(w)) \
  :: STEP(k <= SAVED && k > node[w].saved, \
          printf("node %d hears that update %d is saved\n", w, k); node[w].saved = k; settle(w))

#define ANY_NODE(w) \
  WITH_UPDATE(w, 1) WITH_UPDATE(w, 2) WITH_UPDATE(w, 3) WITH_UPDATE(w, 4) \
  :: STEP(node[w].early, printf("node %d forgets what waits\n", w); node[w].early = 0)

/* A snapshot has the totals up to what its maker has summed, and the bodies of the rest that it has applied. */
#define SNAPSHOT(w, from) \
  :: STEP(node[from].through > node[w].through, \
          printf("node %d takes a snapshot from node %d\n", w, from); \
          node[w].through = node[from].through; \
          node[w].early = node[w].early & ~UP_TO(node[w].through); \
          node[w].saved = MAX(node[w].saved, node[from].summed); \
          settle(w))

#define WITNESS(w) \
  ANY_NODE(w) SNAPSHOT(w, 1 - w) SNAPSHOT(REPLICA, w) \
  :: STEP(node[w].disk < node[w].through, printf("witness %d syncs\n", w); node[w].disk = node[w].through)

#define LOSES(k) :: STEP(dead && k <= sent && !(lost & BIT(k)), printf("update %d is gone\n", k); lost = lost | BIT(k))

active proctype cluster() {
  do
  :: STEP(!dead && sent < LAST, sent++; printf("update %d is sent\n", sent))
  :: STEP(!dead, printf("the publisher dies\n"); dead = true)
  LOSES(1) LOSES(2) LOSES(3) LOSES(4)
  WITNESS(0)
  WITNESS(1)
  ANY_NODE(REPLICA)
  od
}
