/* Rollups, takeover and forks, for two witnesses and one replica that takes sums.
 *
 * A set of updates is a bit mask. Each update comes from a different publisher, so a set is also a vector. All add to
 * one key. A rollup carries the low bits of that key's total: as many as it takes to write the difference between its
 * two ends. So it applies on top of any vector that lies between them.
 *
 * Either witness may send at any moment, which covers every takeover, however mistaken. Any two rollups may be
 * in the network at once, and arrive anywhere, in any order, any number of times or never.
 *
 * Parameters:
 *   UPDATES  2 or 3
 *   FAULTS   how many times a witness restarts, with nothing
 *   NO_...   switches one rule off, and the search must then fail
 */

#define ALL ((1 << UPDATES) - 1)
#define COVERS(big, small) (((small) & ~(big)) == 0)
/* These make carries out of the low bits. */
#define TOTAL(vector) (((vector) & 1) * 3 + (((vector) >> 1) & 1) + (((vector) >> 2) & 1) * 6)
#define SIZE(vector) (((vector) & 1) + (((vector) >> 1) & 1) + (((vector) >> 2) & 1))
#define MASK_FOR(number) ((number) > 7 -> 15 : ((number) > 3 -> 7 : ((number) > 1 -> 3 : (number))))

typedef Rollup {
  byte from;
  byte to
}

typedef Witness {
  byte has;     /* the updates in its totals */
  byte common;  /* what all branches that it has heard of since its last rollup have */
  byte any;     /* what any of them has */
  bool heard    /* it knows of the replica's branch */
}

Witness witness[2];
Rollup sent[2];
byte saved;
byte faults;
byte vector;     /* the replica's */
byte total;

byte a, r, u, low;  /* scratch, zero between steps */

inline require(property, holds) {
  property = holds;
  assert(property)
}
bool exact = true, rising = true, durable = true, healed = true;

inline pick_update() {
  if
  :: u = 1
  :: u = 2
  :: UPDATES > 2 -> u = 4
  fi
}

inline take_update() {
  pick_update();
#ifndef NO_SAVED_ONLY
  u = u & saved;
#endif
  witness[a].has = witness[a].has | u
}

/* The end of a rollup is a branch on which some replica may now be. */
inline hear(branch) {
  witness[a].common = witness[a].common & branch;
  witness[a].any = witness[a].any | branch;
  witness[a].heard = witness[a].heard || branch == vector
}

#ifdef NO_WAIT_TO_COVER
#define MAY_SEND true
#else
#define MAY_SEND COVERS(witness[a].has, witness[a].any)
#endif
#define APPLIES(rollup) (COVERS(vector, rollup.from) && COVERS(rollup.to, vector))

/* After a fork, one multicast must serve the replicas on both branches. */
inline send() {
#ifdef NO_COMMON_START
  sent[r].from = witness[a].any;
#else
  sent[r].from = witness[a].common & witness[a].has;
#endif
  sent[r].to = witness[a].has;
  require(healed, (!witness[a].heard || APPLIES(sent[r])));
  witness[a].common = witness[a].has;
  witness[a].any = witness[a].has;
  witness[a].heard = false
}

#if defined(NO_START_CHECK)
#define TAKES(rollup) COVERS(rollup.to, vector)
#elif defined(NO_END_CHECK)
#define TAKES(rollup) COVERS(vector, rollup.from)
#elif defined(NO_VECTOR_ORDER)
/* As if cuts were compared by time or size. */
#define TAKES(rollup) (SIZE(vector) >= SIZE(rollup.from) && SIZE(rollup.to) > SIZE(vector))
#else
#define TAKES(rollup) APPLIES(rollup)
#endif

inline apply() {
  low = MASK_FOR(TOTAL(sent[r].to) - TOTAL(sent[r].from));
#ifdef NO_LOW_BITS
  total = total + TOTAL(sent[r].to) - TOTAL(sent[r].from);
#else
  total = total + (((TOTAL(sent[r].to) & low) + 64 - total) & low);
#endif
  require(rising, COVERS(sent[r].to, vector));
  require(exact, (total == TOTAL(sent[r].to)));
  /* A replica has no bodies to offer, so it could never get an unsaved update saved, or take it out again. */
  require(durable, COVERS(saved, sent[r].to));
  witness[0].heard = witness[0].heard && vector == sent[r].to;
  witness[1].heard = witness[1].heard && vector == sent[r].to;
  vector = sent[r].to
}

inline restart() {
  faults++;
  witness[a].has = 0;
  witness[a].common = 0;
  witness[a].any = 0;
  witness[a].heard = false
}

inline pick_rollup() {
  if
  :: r = 0
  :: r = 1
  fi
}

active proctype world() {
  do
  :: atomic {
       if
       :: a = 0
       :: a = 1
       fi;
       if
       :: pick_update(); saved = saved | u; printf("update %d is saved\n", u)
       :: take_update(); printf("witness %d has %d\n", a, witness[a].has)
       :: pick_rollup(); hear(sent[r].to); printf("witness %d hears of branch %d\n", a, sent[r].to)
       :: MAY_SEND -> pick_rollup(); send(); printf("witness %d sends %d to %d\n", a, sent[r].from, sent[r].to)
       :: faults < FAULTS -> restart(); printf("witness %d restarts\n", a)
       :: pick_rollup();
          if
          :: TAKES(sent[r]) -> printf("the replica at %d takes %d to %d\n", vector, sent[r].from, sent[r].to); apply()
          :: else
          fi
       fi;
       a = 0; r = 0; u = 0; low = 0
     }
  od
}
