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
 *   COUNTS     witnesses count their votes, and copy from each other at any time
 *   TWO_LOST   two disks may be emptied at once. Callers run on, and give back what they were told. One that has not
 *              been told by then gets no answer that was under way.
 *   SEALING    once, at any moment, witness 2 is fenced. That is a life, so there are at most 2 restarts.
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

#ifdef COUNTS
/* By witness: its life, and then the number of its votes in that life. */
typedef Counts { byte by[3] }
Counts counts[3], counts_on_disk[3], counts_absent[3];
Counts mark[CALLERS];    /* each witness's count when it voted for that caller */
#define START(w) (4 * (LIFE(W(w).lives, w) >> (2 * (w))))
#define RAISE(count, to) count = ((to) > count -> (to) : count)
#define ASSIGN(to, from) to.by[0] = from.by[0]; to.by[1] = from.by[1]; to.by[2] = from.by[2]
#define TAKE_COUNTS(w, p) for (a : 0 .. 2) { RAISE(counts[w].by[a], counts[p].by[a]) }
#define REACHES(x, c, w) (mark[c].by[w] && counts[x].by[w] >= mark[c].by[w])
#endif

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
byte lost;               /* the witnesses that have yet to recover from the loss of two disks */
byte owed[3];            /* for each of those: the callers that it has yet to hear */
#ifdef SEALING
byte fence;              /* as LIFE(lives, 2) */
bool sealed[2], sealed_absent[2];  /* for each one's disk, and for the one that it had before */
#endif
byte a, b;               /* scratch, zero between steps */

#define W(w) witness[w]
#define VALUE(ballot) ((ballot) == 0 -> 0 : caller[CALLER(ballot)].value)

/* Of any two values that callers are told, the one with the higher ballot holds all changes of the other. */
bool linear = true;
/* A witness that has reached either count of a finished change has that change. So it alone can vouch for a mark. */
bool covered = true;

inline check() {
  for (a : 0 .. CALLERS - 1) {
    for (b : 0 .. CALLERS - 1) {
      linear = !TWO(caller[a].votes) || !TWO(caller[b].votes) || caller[a].ballot < caller[b].ballot ||
               COVERS(caller[a].value, caller[b].value);
      assert(linear)
    }
#ifdef COUNTS
    for (b : 0 .. 2) {
      covered = !TWO(caller[a].votes) || !(REACHES(b, a, 0) || REACHES(b, a, 1) || REACHES(b, a, 2)) ||
                COVERS(VALUE(W(b).accepted), caller[a].value);
      assert(covered)
    }
#endif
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

inline sync(w) {
#ifdef COUNTS
  ASSIGN(counts_on_disk[w], counts[w]);
#endif
  W(w).disk = W(w).accepted
}

inline vote(w, c) {
  printf("witness %d accepts the value of caller %d\n", w, c);
  W(w).accepted = caller[c].ballot;
#ifdef COUNTS
  if
  :: !mark[c].by[w] -> counts[w].by[w]++; mark[c].by[w] = counts[w].by[w]
  :: else
  fi;
#endif
#ifndef NO_SYNC_BEFORE_VOTE
  sync(w);
#endif
  caller[c].votes = caller[c].votes | BIT(w)
}

inline restart(w) {
  printf("witness %d restarts\n", w);
#ifdef SEALING
  W(w).lives = W(w).lives + (w == 2 && LIFE(W(w).lives, 2) < fence -> fence - LIFE(W(w).lives, 2) : 0);
#endif
  W(w).lives = W(w).lives + BIT(2 * w);
  W(w).promised = 0;
  W(w).accepted = W(w).disk;
#ifdef COUNTS
  ASSIGN(counts[w], counts_on_disk[w]);
#endif
#ifdef NO_RECOVERY_BEFORE_COUNT
  RAISE(counts[w].by[w], START(w));
#endif
  W(w).unmerged = 7;
  owed[w] = (lost & BIT(w) -> BIT(CALLERS) - 1 : 0);
  faults++
}

/* The first time the disk is empty, and the next time the old one is back. */
inline swap_disk(w) {
  printf("witness %d gets another disk\n", w);
  a = W(w).disk; W(w).disk = absent[w]; absent[w] = a;
#ifdef SEALING
  if
  :: w < 2 -> a = sealed[w % 2]; sealed[w % 2] = sealed_absent[w % 2]; sealed_absent[w % 2] = a
  :: else
  fi;
#endif
#ifdef COUNTS
  ASSIGN(counts[w], counts_absent[w]); ASSIGN(counts_absent[w], counts_on_disk[w]); ASSIGN(counts_on_disk[w], counts[w]);
#endif
  damaged = w
}

inline learn(to, from, whose) {
  if
  :: LIFE(W(from).lives, whose) > LIFE(W(to).lives, whose) ->
     W(to).lives = W(to).lives - LIFE(W(to).lives, whose) + LIFE(W(from).lives, whose)
  :: else
  fi
}

inline copy(w, p) {
#ifndef NO_COPYING
  W(w).accepted = (W(p).accepted > W(w).accepted -> W(p).accepted : W(w).accepted);
#endif
#ifdef COUNTS
  TAKE_COUNTS(w, p);
#endif
  skip
}

inline catch_up(w, p) {
  printf("witness %d catches up with witness %d\n", w, p);
#ifdef NO_CELLS_WITH_COUNTS
  TAKE_COUNTS(w, p);
#else
  copy(w, p);
#endif
  sync(w)
}

/* The peer answers even while it is starting too, and only once it knows the new life. */
inline merge(w, p) {
  printf("witness %d copies from witness %d\n", w, p);
#ifndef NO_LIFE_BEFORE_COPY
  learn(p, w, w);
#endif
  for (a : 1 .. 2) { learn(w, p, (w + a) % 3) }
  copy(w, p);
#ifdef NO_BOTH_PEERS
  W(w).unmerged = BIT(w)
#else
  W(w).unmerged = W(w).unmerged & ~BIT(p)
#endif
}

inline lose_two(p, q) {
  printf("witnesses %d and %d lose their disks\n", p, q);
  W(p).disk = 0; W(q).disk = 0;
  lost = BIT(p) | BIT(q);
  restart(p); restart(q);
  for (a : 0 .. CALLERS - 1) { caller[a].votes = (TWO(caller[a].votes) -> caller[a].votes : 0) }
}

inline take_back(w, c) {
  printf("witness %d takes back what caller %d was told\n", w, c);
#ifndef NO_TAKING_BACK
  W(w).accepted = (TWO(caller[c].votes) && caller[c].ballot > W(w).accepted -> caller[c].ballot : W(w).accepted);
#endif
  owed[w] = owed[w] & ~BIT(c)
}

inline activate(w) {
  printf("witness %d is active\n", w);
#ifdef COUNTS
  RAISE(counts[w].by[w], START(w));
#endif
  sync(w);
  W(w).unmerged = 0;
  lost = lost & ~BIT(w);
#ifdef NO_COPY_FLAG
  if
  :: W(w).accepted -> caller[CALLER(W(w).accepted)].votes = caller[CALLER(W(w).accepted)].votes | BIT(w)
  :: else
  fi;
#endif
  damaged = (damaged == w -> NOBODY : damaged)
}

#ifdef SEALING
#define KNOWS_FENCE(w) (fence && LIFE(W(w).lives, 2) == fence)
#define IS_SEALED(w) (KNOWS_FENCE(w) && sealed[w])
#ifdef NO_FENCE_AT_BOTH
#define NAMES_FENCE(p) true
#else
#define NAMES_FENCE(p) KNOWS_FENCE(p)
#endif
#ifdef NO_ACTIVE_PARTNER
#define MAY_GIVE(p) true
#else
#define MAY_GIVE(p) (!W(p).unmerged)
#endif
#define VOUCHES(p, w) (IS_SEALED(p) && LIFE(W(w).lives, 2) <= fence && (!W(p).unmerged || IS_SEALED(w)))

/* A life that it has not heard of would outrank the fence, just as one that is chosen later does. */
inline raise_fence(w) {
  printf("witness %d fences witness 2\n", w);
  W(w).lives = W(w).lives + BIT(4);
  fence = LIFE(W(w).lives, 2)
}

inline seal(w, p) {
  printf("witness %d seals\n", w);
#ifndef NO_CELLS_BEFORE_SEAL
  copy(w, p);
#endif
  sync(w);
  sealed[w] = true
}

inline recover_alone(w, p) {
  merge(w, p);
  activate(w);
  sealed[w] = true
}

#define SEALS(w, p) \
  :: STEP(!fence && !W(w).unmerged && LIFE(W(w).lives, 2) == LIFE(W(2).lives, 2), raise_fence(w)) \
  :: STEP(KNOWS_FENCE(p), learn(w, p, 2)) \
  :: STEP(!W(w).unmerged && KNOWS_FENCE(w) && MAY_GIVE(p) && NAMES_FENCE(p), seal(w, p)) \
  :: STEP(W(w).unmerged && VOUCHES(p, w), recover_alone(w, p))
#else
#define SEALS(w, p)
#endif

#define WITH_CALLER(w, c) \
  :: STEP(c < CALLERS && !caller[c % CALLERS].ballot && MAY_TAKE(w, BALLOT(W(w).lives, c)), prepare(w, c % CALLERS)) \
  :: STEP(c < CALLERS && caller[c % CALLERS].ballot == BALLOT(W(w).lives, c) && MAY_TAKE(w, BALLOT(W(w).lives, c)), \
          vote(w, c % CALLERS)) \
  :: STEP(owed[w] & BIT(c), take_back(w, c % CALLERS))

#ifdef TWO_LOST
#define LOSE_TWO(p, q) :: STEP(faults + 2 <= FAULTS && damaged == NOBODY, lose_two(p, q))
#else
#define LOSE_TWO(p, q)
#endif

#ifdef COUNTS
#define CATCH_UP(w, p) :: STEP(true, catch_up(w, p))
#else
#define CATCH_UP(w, p)
#endif

#define ACTIONS(w, p, q) \
  CATCH_UP(w, p) CATCH_UP(w, q) LOSE_TWO(p, q) \
  WITH_CALLER(w, 0) WITH_CALLER(w, 1) WITH_CALLER(w, 2) \
  :: STEP(W(w).unmerged & BIT(p), merge(w, p)) \
  :: STEP(W(w).unmerged & BIT(q), merge(w, q)) \
  :: STEP(W(w).unmerged == BIT(w) && !owed[w], activate(w)) \
  :: STEP(faults < FAULTS, restart(w)) \
  :: STEP(faults < FAULTS && (damaged == NOBODY || damaged == w) && COVERS(BIT(w), lost), swap_disk(w); restart(w))

active proctype cluster() {
  do
  ACTIONS(0, 1, 2)
  ACTIONS(1, 2, 0)
  ACTIONS(2, 0, 1)
  SEALS(0, 1) SEALS(1, 0)
  od
}
