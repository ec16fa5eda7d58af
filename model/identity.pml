/* How three witnesses that start with empty folders come to one identity, and when other nodes may be told it.
 *
 * A witness keeps the last answer of each other one, so an answer may be of any age, and from a run that has died.
 *
 * Parameters:
 *   FAULTS  how many restarts there are, of one witness or of all three. Witness 0 may come back with an empty disk or
 *           with a copy of any earlier one. The last run of the latest witness to restart may go on answering for a time.
 *   NO_...  switches one rule off, and the search must then fail
 */

#define NOBODY 3

/* A claim is one byte, so that a higher one ranks higher. Zero is no answer. */
#define ANSWERED 1
#define CLUSTER(claim) (((claim) >> 1) & 3)
#define CONFIRMED 8
#define ON_TWO_DISKS 16
#define WHOLE 32
#define ON_DISK(claim) ((claim) >> 6)
#define CLAIM(w) (ANSWERED | (witness[w].cluster << 1) | (witness[w].confirmed * CONFIRMED) | \
  (witness[w].whole * WHOLE) | (witness[w].on_disk << 6))

typedef Disk {
  byte cluster;
  bool whole    /* it has a checkpoint */
}

typedef Witness {
  byte cluster;
  byte on_disk;   /* what its disk said when it started */
  bool confirmed;
  bool whole;
  byte answer[3];
  Disk disk
}

Witness witness[3];
Disk backup;
byte zombie, zombie_of = NOBODY;
byte told;        /* the identity that some replica has learned */
byte faults;
bool kept = true, founded = true;
byte best, i;     /* scratch, zero between steps */

#define ANSWER(w, p) witness[w].answer[p]
#ifdef NO_TWO_DISKS
#define DISKS(w, id) 0
#else
#define DISKS(w, id) ((witness[w].on_disk == id) + (ON_DISK(ANSWER(w, (w + 1) % 3)) == id) + (ON_DISK(ANSWER(w, (w + 2) % 3)) == id))
#endif
#define RANK(w, claim) (CLUSTER(claim) == 0 -> 0 : ((claim) & 63) | (DISKS(w, CLUSTER(claim)) > 1) * ON_TWO_DISKS)
#define LASTS(w) (witness[w].confirmed && witness[w].whole && witness[w].cluster == witness[w].disk.cluster)

/* If nobody has an identity, it draws `fresh`. */
inline hear(w, p, q, claim, fresh) {
  printf("witness %d hears that witness %d has identity %d\n", w, p, CLUSTER(claim));
  ANSWER(w, p) = claim;
  if
  :: ANSWER(w, q) ->
     best = CLAIM(w);
     for (i : 0 .. 2) { best = (RANK(w, ANSWER(w, i)) > RANK(w, best) -> ANSWER(w, i) : best) }
     witness[w].cluster = (CLUSTER(best) -> CLUSTER(best) : fresh);
     if
     :: CLUSTER(ANSWER(w, p)) == witness[w].cluster && CLUSTER(ANSWER(w, q)) == witness[w].cluster ->
        printf("witness %d passes with identity %d\n", w, witness[w].cluster);
        witness[w].confirmed = true;
        ANSWER(w, p) = 0;
        ANSWER(w, q) = 0
     :: else
     fi
  :: else
  fi;
  best = 0;
  i = 0
}

inline restart(w) {
  printf("witness %d restarts with identity %d\n", w, witness[w].disk.cluster);
  witness[w].cluster = witness[w].disk.cluster;
  witness[w].on_disk = witness[w].disk.cluster;
  witness[w].whole = witness[w].disk.whole;
  witness[w].confirmed = false;
  for (i : 0 .. 2) { ANSWER(w, i) = 0 }
  i = 0
}

inline restart_all() { restart(0); restart(1); restart(2); zombie = 0; zombie_of = NOBODY; faults++ }
inline restart_one(w) { zombie = CLAIM(w); zombie_of = w; restart(w); faults++ }
inline restore() { witness[0].disk.cluster = backup.cluster; witness[0].disk.whole = backup.whole }
inline wipe() { witness[0].disk.cluster = 0; witness[0].disk.whole = false }

/* Recovery ends only when both others have put this witness's life on their disks, under the same identity. */
#define HAS_LOGGED(p, w) (witness[p].confirmed && witness[p].cluster == witness[w].cluster && witness[p].disk.cluster == witness[w].cluster)
#define CAN_RECOVER(w) (!LASTS(w) && HAS_LOGGED(0, w) && HAS_LOGGED(1, w) && HAS_LOGGED(2, w))

inline recover(w) {
  printf("witness %d recovers with identity %d\n", w, witness[w].cluster);
  witness[w].whole = true;
  witness[w].disk.whole = true;
  kept = told == 0 || told == witness[w].cluster;
  assert(kept)
}

#ifdef NO_LASTING
#define MAY_TELL(w) witness[w].confirmed
#else
#define MAY_TELL(w) LASTS(w)
#endif

#ifdef NO_GOING_BACK
#define GOES_BACK(w, claim) false
#else
#define GOES_BACK(w, claim) (witness[w].confirmed && !LASTS(w) && ((claim) & CONFIRMED) && \
  CLUSTER(claim) != witness[w].cluster && ((claim) & 63) > (CLAIM(w) & 63))
#endif

/* A step that would change nothing is left out, so that a cluster which is stuck has none. */
#define WITH_CLAIM(w, p, q, exists, claim) \
  :: d_step { exists && !witness[w].confirmed && ANSWER(w, p) != claim -> hear(w, p, q, claim, 1) } \
  :: d_step { exists && !witness[w].confirmed && ANSWER(w, p) != claim -> hear(w, p, q, claim, 2) } \
  :: d_step { exists && GOES_BACK(w, claim) -> printf("witness %d goes back\n", w); witness[w].confirmed = false }

#define WITH_PEER(w, p, q) WITH_CLAIM(w, p, q, true, CLAIM(p)) WITH_CLAIM(w, p, q, zombie_of == p, zombie)

#define ACTIONS(w, p, q) \
  WITH_PEER(w, p, q) WITH_PEER(w, q, p) \
  :: d_step { witness[w].confirmed && witness[w].disk.cluster != witness[w].cluster -> witness[w].disk.cluster = witness[w].cluster } \
  :: d_step { CAN_RECOVER(w) -> recover(w) } \
  :: d_step { !told && MAY_TELL(w) -> told = witness[w].cluster; printf("a replica learns identity %d\n", told) } \
  :: d_step { faults < FAULTS -> restart_one(w) }

active proctype witnesses() {
  do
  ACTIONS(0, 1, 2)
  ACTIONS(1, 2, 0)
  ACTIONS(2, 0, 1)
  :: d_step { zombie_of != NOBODY -> zombie = 0; zombie_of = NOBODY }
  :: d_step { faults < FAULTS && backup.cluster != witness[0].disk.cluster ->
              backup.cluster = witness[0].disk.cluster; backup.whole = witness[0].disk.whole }
  :: d_step { faults < FAULTS -> restart_all() }
  :: d_step { faults < FAULTS -> wipe(); restart_all() }
  :: d_step { faults < FAULTS -> restore(); restart_all() }
  :: timeout -> founded = LASTS(0) && LASTS(1) && LASTS(2); assert(founded); break
  od
}
