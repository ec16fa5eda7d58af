/* One cell of the register: CASPaxos on three witnesses that keep no promises on disk, and whose disks may go back.
 *
 * A value is the set of changes that it holds, as a bit mask. Caller c adds change c under round c + 1, and callers start
 * in any order. A reply may be delayed without limit, so the model remembers every vote, and takes a value for chosen at
 * the first moment that any two allow. That covers both a change and a read in one round trip.
 *
 * witnesses.pml shows that a life which is on both other disks is never forgotten or reused. Here that is assumed, and
 * the three lives of a ballot are one number that orders them as the program does.
 *
 * Parameters:
 *   CALLERS    2 or 3
 *   FAULTS     how many restarts there are, up to 3. Each time the witness may come back with an old or empty disk,
 *              unless another is still recovering from that.
 *   NO_...     switches one rule off, and the search must then fail
 */

#define NOBODY 3
#define BIT(n) (1 << (n))
#define COVERS(big, small) (((small) & ~(big)) == 0)
#define TWO(set) ((set) & ((set) - 1))
#define LIFE(lives, w) ((lives) & (3 << (2 * (w))))
#ifdef NO_LIVES_IN_BALLOT
#define BALLOT(lives, c) ((c) + 1)
#else
#define BALLOT(lives, c) (4 * (lives) + (c) + 1)
#endif
#define CALLER(ballot) ((ballot) % 4 - 1)

typedef Witness {
  byte lives;     /* two bits for each witness */
  byte promised;
  byte accepted;  /* a ballot, which names its value */
  byte disk;
  byte unmerged   /* the peers that it has yet to copy from, and itself until it has stored that */
}

typedef Caller {
  byte promises;  /* one bit for each witness */
  byte lives;
  byte highest;
  byte ballot;    /* zero until it has two promises */
  byte value;
  byte votes
}

Witness witness[3];
Caller caller[CALLERS];
byte absent[3];          /* what each witness's disk held when it was last emptied */
byte damaged = NOBODY;
byte faults;
byte a, b;               /* scratch, zero between steps */

#define W(w) witness[w]
#define VALUE(ballot) ((ballot) == 0 -> 0 : caller[CALLER(ballot)].value)

/* Of any two values that callers are told, the one with the higher ballot holds all changes of the other. */
bool linear = true;

inline check() {
  for (a : 0 .. CALLERS - 1) {
    for (b : 0 .. CALLERS - 1) {
      linear = !TWO(caller[a].votes) || !TWO(caller[b].votes) || caller[a].ballot < caller[b].ballot ||
               COVERS(caller[a].value, caller[b].value);
      assert(linear)
    }
  }
  a = 0; b = 0
}

#define STEP(guard, action) d_step { guard -> action; check() }

#ifdef NO_PROMISE
#define MAY_TAKE(w, ballot) (!W(w).unmerged && (ballot) >= W(w).accepted)
#else
#define MAY_TAKE(w, ballot) (!W(w).unmerged && (ballot) >= W(w).accepted && (ballot) >= W(w).promised)
#endif

inline prepare(w, c) {
  printf("witness %d promises caller %d\n", w, c);
  W(w).promised = BALLOT(W(w).lives, c);
#ifndef NO_SAME_LIVES
  if
  :: caller[c].lives != W(w).lives -> caller[c].promises = 0; caller[c].highest = 0
  :: else
  fi;
#endif
  caller[c].lives = W(w).lives;
  caller[c].promises = caller[c].promises | BIT(w);
  caller[c].highest = (W(w).accepted > caller[c].highest -> W(w).accepted : caller[c].highest);
  if
  :: TWO(caller[c].promises) ->
     caller[c].ballot = W(w).promised;
     caller[c].value = VALUE(caller[c].highest) | BIT(c);
     caller[c].promises = 0; caller[c].highest = 0; caller[c].lives = 0
  :: else
  fi
}

inline vote(w, c) {
  printf("witness %d accepts the value of caller %d\n", w, c);
  W(w).accepted = caller[c].ballot;
#ifndef NO_SYNC_BEFORE_VOTE
  W(w).disk = W(w).accepted;
#endif
  caller[c].votes = caller[c].votes | BIT(w)
}

inline restart(w) {
  printf("witness %d restarts\n", w);
  W(w).lives = W(w).lives + BIT(2 * w);
  W(w).promised = 0;
  W(w).accepted = W(w).disk;
  W(w).unmerged = 7;
  faults++
}

/* The first time the disk is empty, and the next time the old one is back. */
inline swap_disk(w) {
  printf("witness %d gets another disk\n", w);
  a = W(w).disk; W(w).disk = absent[w]; absent[w] = a;
  damaged = w
}

inline learn(to, from, whose) {
  if
  :: LIFE(W(from).lives, whose) > LIFE(W(to).lives, whose) ->
     W(to).lives = W(to).lives - LIFE(W(to).lives, whose) + LIFE(W(from).lives, whose)
  :: else
  fi
}

/* The peer answers even while it is starting too, and only once it knows the new life. */
inline merge(w, p) {
  printf("witness %d copies from witness %d\n", w, p);
#ifndef NO_LIFE_BEFORE_COPY
  learn(p, w, w);
#endif
  for (a : 0 .. 2) { learn(w, p, a) }
#ifndef NO_COPYING
  W(w).accepted = (W(p).accepted > W(w).accepted -> W(p).accepted : W(w).accepted);
#endif
#ifdef NO_BOTH_PEERS
  W(w).unmerged = BIT(w)
#else
  W(w).unmerged = W(w).unmerged & ~BIT(p)
#endif
}

inline activate(w) {
  printf("witness %d is active\n", w);
  W(w).disk = W(w).accepted;
  W(w).unmerged = 0;
#ifdef NO_COPY_FLAG
  if
  :: W(w).accepted -> caller[CALLER(W(w).accepted)].votes = caller[CALLER(W(w).accepted)].votes | BIT(w)
  :: else
  fi;
#endif
  damaged = (damaged == w -> NOBODY : damaged)
}

#define WITH_CALLER(w, c) \
  :: STEP(c < CALLERS && !caller[c % CALLERS].ballot && MAY_TAKE(w, BALLOT(W(w).lives, c)), prepare(w, c % CALLERS)) \
  :: STEP(c < CALLERS && caller[c % CALLERS].ballot == BALLOT(W(w).lives, c) && MAY_TAKE(w, BALLOT(W(w).lives, c)), \
          vote(w, c % CALLERS))

#define ACTIONS(w, p, q) \
  WITH_CALLER(w, 0) WITH_CALLER(w, 1) WITH_CALLER(w, 2) \
  :: STEP(W(w).unmerged & BIT(p), merge(w, p)) \
  :: STEP(W(w).unmerged & BIT(q), merge(w, q)) \
  :: STEP(W(w).unmerged == BIT(w), activate(w)) \
  :: STEP(faults < FAULTS, restart(w)) \
  :: STEP(faults < FAULTS && (damaged == NOBODY || damaged == w), swap_disk(w); restart(w))

active proctype cluster() {
  do
  ACTIONS(0, 1, 2)
  ACTIONS(1, 2, 0)
  ACTIONS(2, 0, 1)
  od
}
