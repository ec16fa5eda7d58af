/* Saving, summing, witness recovery, trimming, publisher lives and the freshness rule, for three witnesses.
 *
 * A set of updates is a bit mask. Each update comes from a different publisher, so a set is also a vector.
 *
 * The network is not a queue here. A receipt may be lost, repeated or delayed without limit, so the model remembers
 * every receipt that could have been sent, and each rule may use any of them. A publisher acknowledges at the first
 * moment that any pair of receipts allows, which is the worst case for every property below. So does a witness
 * add an update to its totals, and from then on the update must be as safe as one that was acknowledged.
 *
 * A receipt is what one life of a witness says of its disk. It reaches a publisher in a digest, which is the witness's
 * own or that of a speaker who passes it on with that life's name. So who speaks makes no difference, but for one
 * thing: a digest names the newest life of a publisher that its speaker knows.
 *
 * Parameters:
 *   UPDATES    1 or 2
 *   FAULTS     how many restarts there are, at any moment. Each time the witness may come back with an old or empty
 *              disk, unless another is still recovering from that.
 *   POWER_LOSS the last restart may take all three witnesses down at once
 *   CALM       restarts come only while all three are active, and no disk is old: a smaller search for a deep failure
 *   TRIMMING   witnesses drop bodies and take snapshots
 *   SUCCESSOR  the second update is instead the registration of a new life of the first one's publisher
 *   SEALING    once, at any moment, witness 0 fences witness 2, which may be running. The other two may then seal.
 *   LATE       the first restart is that of witness 1, once witness 0 has sealed
 *   GONE       witness 2 runs on, but never hears of the fence or helps a recovery
 *   SICK       once, at any moment, the disk of witness 2 stops taking writes for good. It still answers and restarts.
 *   NO_...     switches one rule off, and the search must then fail
 */

#ifndef POWER_LOSS
#define POWER_LOSS false
#endif
#ifndef CALM
#define CALM false
#endif
#ifndef LATE
#define LATE false
#endif
#ifndef GONE
#define GONE false
#endif
#ifndef SICK
#define SICK false
#endif
#define ALL ((1 << UPDATES) - 1)
#ifdef SEALING
/* A fence is an odd life. It costs its witness one more life, and the witness that is recovering alone another. */
#define LIVES (FAULTS + 3)
#define RUN(life) ((life) / 2)
#define FIRST_RUN_FROM(life) (((life) + 1) / 2)
#define LIFE_AFTER(life) (((life) | 1) + 1)
#else
#define LIVES (FAULTS + 1)
#define RUN(life) (life)
#define FIRST_RUN_FROM(life) (life)
#define LIFE_AFTER(life) ((life) + 1)
#endif
#define ABSENT 2
#define NOBODY 3
#define BIT(n) (1 << (n))
#define COVERS(big, small) (((small) & ~(big)) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The two "updates" when SUCCESSOR is set. */
#define OLD_UPDATE 1
#define NEW_LIFE 2

typedef Ledger {
  byte have;     /* the vector */
  byte folded;   /* the part of it that is only in the sums, with no body */
  byte lives[3]; /* the latest known life of each witness */
  bool sealed    /* it counts only while the fence is the latest life of its witness */
}

mtype = {LEARNING, ANNOUNCING, ACTIVE};

typedef Witness {
  Ledger memory;
  Ledger disk;
  mtype phase = ACTIVE;
  byte replied;          /* the peers that have answered this round */
  Ledger owed;           /* what their answers said, which must be on disk before the first receipt */
  byte claimed;          /* what publishers can have told it was saved, before it chose its life */
  byte reported[LIVES];  /* for each life, bit D is set if a receipt could have given D as the disk vector */
#ifdef SEALING
  byte fencing[LIVES];   /* in place of that, for the receipts that name the fence */
  bool alone;            /* it recovers from one peer */
#endif
  byte denied            /* saved updates that a later receipt did not show */
#ifdef NO_WHOLE_VECTOR
  ; byte missed          /* changes that were told only in receipts that the subscriber lost */
#endif
}

Witness witness[3];
Ledger backup;             /* an old copy of one disk */
byte backup_of = NOBODY;
byte damaged = NOBODY;     /* the one witness whose disk went back and that has not recovered since */
byte faults;
byte fence;                /* the life that witness 2 has been given, if any */
bool sick;                 /* the disk of witness 2 takes no writes */
byte last_sound_life;      /* the highest life that witness 2 chose before that */
byte saved;                /* updates that are acknowledged, or in some node's totals */
bool old_life_saved;       /* the old life acknowledged its update */
bool successor_skipped;    /* the new life named an end that lies before that update */

byte a, b, d, i, n, u;     /* scratch, zero between steps */

#define MEMORY(w) witness[w].memory
#define DISK(w) witness[w].disk
#define IS_ACTIVE(w) (witness[w].phase == ACTIVE)
#define CAN_WRITE(w) (!sick || w != ABSENT)
#define BODIES(w) (MEMORY(w).have & ~MEMORY(w).folded)

#ifdef NO_BOTH_PEERS
#define ROUND_DONE(w) (witness[w].replied != 0)
#elif defined(SEALING)
#define ROUND_DONE(w) ((witness[w].replied | BIT(w)) == 7 || (witness[w].alone && witness[w].replied))
#else
#define ROUND_DONE(w) ((witness[w].replied | BIT(w)) == 7)
#endif

#define HAS_MERGED(w) (witness[w].phase == ANNOUNCING && ROUND_DONE(w) && COVERS(MEMORY(w).have, witness[w].owed.have))

#ifdef NO_DISK_VECTOR
#define REPORTED_VECTOR(w) MEMORY(w).have
#else
#define REPORTED_VECTOR(w) DISK(w).have
#endif

#define KNOWS_FENCE(w) (fence && MEMORY(w).lives[ABSENT] == fence)
#define IS_FENCED(w) (w == ABSENT && MEMORY(w).lives[w] < fence)

inline copy(to, from) {
  to.sealed = from.sealed;
  to.have = from.have;
  to.folded = from.folded;
  for (i : 0 .. 2) { to.lives[i] = from.lives[i] }
}

inline clear(state) {
  state.sealed = false;
  state.have = 0;
  state.folded = 0;
  for (i : 0 .. 2) { state.lives[i] = 0 }
}

/* Sets n to the disk vectors, one bit each, in the receipts of `sender` that still count once `judge` has named the
 * lives that it knows. */
inline receipts_that_count(sender, judge) {
  n = 0;
  for (i : 0 .. LIVES - 1) {
    if
#ifndef NO_NAMED_LIVES
    :: i < FIRST_RUN_FROM(MEMORY(judge).lives[sender]) -> skip
#endif
    :: else ->
#ifdef SEALING
       n = n | (IS_FENCED(judge) -> 0 : witness[sender].fencing[i]);
#endif
       n = n | witness[sender].reported[i]
    fi
  }
}

/* ---- Publishers: what they conclude from two receipts with these disk vectors ---- */

#ifdef SUCCESSOR
#ifdef NO_SUPERSEDED_STOP
#define OLD_LIFE_GOES_ON(first, second) true
#elif defined(NO_SAME_NEWEST)
/* The second speaks, and passes on the word of a witness that knows a newer life than it does. */
#define OLD_LIFE_GOES_ON(first, second) ((second & NEW_LIFE) == 0)
#else
#define OLD_LIFE_GOES_ON(first, second) (((first | second) & NEW_LIFE) == 0)
#endif
#if defined(NO_REGISTRATION)
#define REGISTERED(first, second) (first == second)
#elif defined(NO_SAME_END)
#define REGISTERED(first, second) (first & second & NEW_LIFE)
#else
#define REGISTERED(first, second) ((first & NEW_LIFE) && first == second)
#endif

inline conclude(first, second) {
  if
  :: (first & second & OLD_UPDATE) && OLD_LIFE_GOES_ON(first, second) ->
     old_life_saved = true;
     saved = saved | OLD_UPDATE
  :: else
  fi;
  if
  :: REGISTERED(first, second) ->
     /* Subscribers will wait for the end that the new life names, so it must be as safe as a saved update. */
     saved = saved | first | second;
     successor_skipped = successor_skipped || ((first | second) & OLD_UPDATE) == 0
  :: else
  fi
}
#else
inline conclude(first, second) {
#ifdef NO_SECOND_RECEIPT
  saved = saved | second
#else
  saved = saved | (first & second)
#endif
}
#endif

/* ---- Totals: what witness b adds to them, once a has told it of this disk vector ---- */

#ifdef NO_SECOND_DISK_IN_SUM
#define SUMMABLE(told) (DISK(b).have)
#else
#define SUMMABLE(told) ((told) & DISK(b).have)
#endif

inline sum_up() {
#ifdef NO_NAMED_LIVES_IN_SUM
  for (i : 0 .. LIVES - 1) { n = n | witness[a].reported[i] }
#endif
  for (d : 0 .. ALL) {
    saved = saved | (a != b && IS_ACTIVE(b) && (n & BIT(d)) -> SUMMABLE(d) : 0)
  }
}

/* Every active witness sends a receipt, and each is paired with every earlier one from another witness. */
inline send_receipts() {
  for (a : 0 .. 2) {
    if
    :: IS_ACTIVE(a) ->
       n = RUN(MEMORY(a).lives[a]);
       if
#ifdef SEALING
       :: KNOWS_FENCE(a) -> witness[a].fencing[n] = witness[a].fencing[n] | BIT(REPORTED_VECTOR(a))
#endif
       :: else -> witness[a].reported[n] = witness[a].reported[n] | BIT(REPORTED_VECTOR(a))
       fi
    :: else
    fi
  }
  for (a : 0 .. 2) {
    for (b : 0 .. 2) {
      receipts_that_count(a, b);
      for (d : 0 .. ALL) {
        if
        :: a != b && IS_ACTIVE(b) && (n & BIT(d)) -> conclude(d, REPORTED_VECTOR(b))
        :: else
        fi
      }
      sum_up()
    }
  }
  for (a : 0 .. 2) {
    if
#ifdef NO_WHOLE_VECTOR
    :: IS_ACTIVE(a) -> witness[a].denied = witness[a].denied | (saved & ~(DISK(a).have & ~witness[a].missed))
#else
    :: IS_ACTIVE(a) -> witness[a].denied = witness[a].denied | (saved & ~DISK(a).have)
#endif
    :: else
    fi
  }
}

/* ---- The properties, checked after every step for each pair of witnesses ---- */

bool unalarmed = true, durable = true, fresh = true, mergeable = true, ordered = true, unbroken = true;

inline check() {
  for (a : 0 .. 2) {
    b = (a + 1) % 3;
    /* P6. The third witness may lose its disk, unless one of these two is still recovering from such a loss. */
    durable = a == damaged || b == damaged || COVERS(DISK(a).have | DISK(b).have, saved);
    assert(durable);
    /* P4. Totals that cover two witnesses' disk vectors hold all that was saved before both were told. */
    fresh = (witness[a].denied & witness[b].denied) == 0;
    assert(fresh);
    /* P1 and P6. Sums cannot be merged, so one of the two must be able to take the other's snapshot. */
    mergeable = COVERS(DISK(a).have, DISK(b).folded) || COVERS(DISK(b).have, DISK(a).folded);
    assert(mergeable);
    /* A witness that cannot write voids no seal, since the other two could then recover neither with it nor alone. */
    unbroken = !sick || MEMORY(a).lives[ABSENT] <= MAX(fence, last_sound_life);
    assert(unbroken);
#if !defined(NO_BOTH_PEERS) && !defined(NO_MERGING)
    /* P10. With one disk lost, no witness finds a loss, which would make it wait for every replica. */
    unalarmed = !HAS_MERGED(a) || COVERS(MEMORY(a).have, witness[a].claimed);
    assert(unalarmed)
#endif
  }
  /* P2. Every saved update of the old life comes before those of the new one. */
  ordered = !(old_life_saved && successor_skipped);
  assert(ordered)
}

/* Zeroes whatever can no longer matter, so that states which differ only there are searched once. */
inline forget() {
  for (a : 0 .. 2) {
    witness[a].owed.have = witness[a].owed.have & ~MEMORY(a).have;
    witness[a].claimed = (witness[a].phase == ANNOUNCING -> witness[a].claimed & ~MEMORY(a).have : 0);
    for (b : 0 .. 2) {
      n = witness[a].owed.lives[b];
      witness[a].owed.lives[b] = (n > MEMORY(a).lives[b] -> n : 0)
    }
#ifdef SEALING
    DISK(a).have = (GONE && a == ABSENT -> MEMORY(a).have : DISK(a).have);
    DISK(a).folded = (GONE && a == ABSENT -> MEMORY(a).folded : DISK(a).folded);
    MEMORY(a).sealed = MEMORY(a).sealed && KNOWS_FENCE(a);
    DISK(a).sealed = DISK(a).sealed && DISK(a).lives[ABSENT] <= fence;
    for (i : 0 .. LIVES - 1) {
      /* An empty vector allows nothing. */
      witness[a].reported[i] = (witness[a].reported[i] | (IS_FENCED(ABSENT) -> 0 : witness[a].fencing[i])) & ~1;
      witness[a].fencing[i] = witness[a].fencing[i] & ~witness[a].reported[i] & ~1
    }
#endif
#if !defined(NO_NAMED_LIVES) && !defined(NO_NAMED_LIVES_IN_TRIM) && !defined(NO_NAMED_LIVES_IN_SUM)
    for (i : 0 .. LIVES - 1) {
      if
      :: faults == FAULTS && i < FIRST_RUN_FROM(MEMORY((a + 1) % 3).lives[a]) &&
         i < FIRST_RUN_FROM(MEMORY((a + 2) % 3).lives[a]) ->
#ifdef SEALING
         witness[a].fencing[i] = 0;
#endif
         witness[a].reported[i] = 0
      :: else
      fi
    }
#endif
  }
  if
  :: faults == FAULTS -> clear(backup); backup_of = NOBODY
  :: else
  fi;
  a = 0; b = 0; d = 0; i = 0; n = 0; u = 0
}

#define STEP(guard, action) d_step { guard -> action; send_receipts(); check(); forget() }

/* ---- What witness w can do, with peer p ---- */

inline receive(w, update) {
  printf("witness %d receives update %d\n", w, update);
  MEMORY(w).have = MEMORY(w).have | BIT(update)
}

#define UNSYNCED(w) ((IS_ACTIVE(w) && (MEMORY(w).have != DISK(w).have || MEMORY(w).folded != DISK(w).folded || \
  MEMORY(w).sealed != DISK(w).sealed)) || \
  MEMORY(w).lives[0] != DISK(w).lives[0] || MEMORY(w).lives[1] != DISK(w).lives[1] || \
  MEMORY(w).lives[2] != DISK(w).lives[2])

/* A witness that is recovering logs only lives. Its updates reach the disk in the checkpoint that ends its recovery. */
inline store(w) {
  for (i : 0 .. 2) { DISK(w).lives[i] = MEMORY(w).lives[i] }
  DISK(w).sealed = (IS_ACTIVE(w) -> MEMORY(w).sealed : DISK(w).sealed);
  DISK(w).have = (IS_ACTIVE(w) -> MEMORY(w).have : DISK(w).have);
  DISK(w).folded = (IS_ACTIVE(w) -> MEMORY(w).folded : DISK(w).folded)
}

inline sync(w) {
  printf("witness %d syncs\n", w);
  store(w)
}

inline take_backup(w) {
  printf("the disk of witness %d is copied\n", w);
  copy(backup, DISK(w));
  backup_of = w
}

inline recover(w) {
#ifdef SEALING
  witness[w].alone = false;
#endif
  clear(witness[w].owed);
  witness[w].replied = 0;
  witness[w].phase = LEARNING
}

inline restart(w) {
  printf("witness %d restarts\n", w);
  copy(MEMORY(w), DISK(w));
  recover(w)
}

inline lose_power() { restart(0); restart(1); restart(2) }

inline lose_disk(w) {
  if
  :: backup_of == w -> printf("witness %d gets its old disk\n", w); copy(DISK(w), backup)
  :: else -> printf("witness %d gets an empty disk\n", w); clear(DISK(w))
  fi;
  damaged = w
}

/* Round one. Peers answer even while they are starting too. */
inline learn(w, p) {
  printf("witness %d asks witness %d for its earlier lives\n", w, p);
#ifndef NO_LEARNING
  MEMORY(w).lives[w] = MAX(MEMORY(w).lives[w], MEMORY(p).lives[w]);
#endif
  witness[w].replied = witness[w].replied | BIT(p);
  if
  :: ROUND_DONE(w) ->
     /* A real life also has random bits. Without them, two lives with one counter are the worse for safety. */
     MEMORY(w).lives[w] = LIFE_AFTER(MEMORY(w).lives[w]);
     last_sound_life = (SICK && !sick && w == ABSENT -> MAX(last_sound_life, MEMORY(w).lives[w]) : last_sound_life);
     witness[w].claimed = saved;
     witness[w].replied = 0;
     witness[w].phase = ANNOUNCING
  :: else
  fi
}

/* Round two. */
inline announce(w, p) {
  printf("witness %d announces life %d to witness %d\n", w, MEMORY(w).lives[w], p);
  MEMORY(p).lives[w] = MAX(MEMORY(p).lives[w], MEMORY(w).lives[w]);
#ifdef SEALING
  /* The absent witness's new life ends a recovery without it. */
  if
  :: witness[p].alone && !KNOWS_FENCE(p) -> recover(p)
  :: else
  fi;
#ifndef NO_LATEST_ANSWERS
  /* The third has restarted since it answered. If it recovered from p alone, it may have forgotten this life. */
  witness[w].replied = (MEMORY(p).lives[3 - w - p] > witness[w].owed.lives[3 - w - p] -> 0 : witness[w].replied);
#endif
#endif
#ifndef NO_SYNC_BEFORE_REPLY
  store(p);
#endif
#ifndef NO_MERGING
  witness[w].owed.have = witness[w].owed.have | MEMORY(p).have;
#endif
#ifndef NO_MERGING_LIVES
  for (i : 0 .. 2) { witness[w].owed.lives[i] = MAX(witness[w].owed.lives[i], MEMORY(p).lives[i]) }
#endif
  witness[w].replied = witness[w].replied | BIT(p)
}

inline activate(w) {
  printf("witness %d is active\n", w);
  for (i : 0 .. 2) { MEMORY(w).lives[i] = MAX(MEMORY(w).lives[i], witness[w].owed.lives[i]) }
#ifdef SEALING
  MEMORY(w).sealed = KNOWS_FENCE(w) && (MEMORY(w).sealed || witness[w].alone);
  witness[w].alone = false;
#endif
  copy(DISK(w), MEMORY(w));
  clear(witness[w].owed);
  witness[w].replied = 0;
  witness[w].phase = ACTIVE;
#ifndef NO_ASKING_AGAIN
  /* It may now be the only one with something that the third is about to lose, so what it said before is asked again. */
  for (i : 0 .. 2) {
    witness[i].replied = (witness[i].phase == ANNOUNCING -> witness[i].replied & ~BIT(w) : witness[i].replied)
  }
#endif
  damaged = (damaged == w -> NOBODY : damaged)
}

/* ---- Two witnesses outlive the third ---- */

#ifdef SEALING
inline raise_fence(w) {
  printf("witness %d fences witness 2\n", w);
  MEMORY(w).lives[ABSENT]++;
  fence = MEMORY(w).lives[ABSENT]
}

/* The news may come from any node, at any time. */
inline hear_fence(w) {
  printf("witness %d hears of the fence\n", w);
  MEMORY(w).lives[ABSENT] = fence;
  witness[w].replied = witness[w].replied & ~BIT(ABSENT);
  if
  :: w == ABSENT -> recover(w)
  :: else
  fi
}

#ifdef NO_FENCE_AT_BOTH
#define NAMES_FENCE(p) true
#else
#define NAMES_FENCE(p) KNOWS_FENCE(p)
#endif
#ifdef NO_ACTIVE_PARTNER
#define COUNTS(p) true
#else
#define COUNTS(p) IS_ACTIVE(p)
#endif
#ifdef NO_FETCH_BEFORE_SEAL
#define HAS_FETCHED(w, p) true
#else
#define HAS_FETCHED(w, p) COVERS(MEMORY(w).have, MEMORY(p).have)
#endif
#define CAN_SEAL(w, p) (IS_ACTIVE(w) && KNOWS_FENCE(w) && COUNTS(p) && NAMES_FENCE(p) && HAS_FETCHED(w, p))

/* The worst case is that it seals as soon as p has answered. */
inline seal(w) {
  printf("witness %d seals\n", w);
  MEMORY(w).sealed = true;
  store(w)
}

#ifdef NO_SEAL
#define IS_SEALED(w) KNOWS_FENCE(w)
#else
#define IS_SEALED(w) (KNOWS_FENCE(w) && MEMORY(w).sealed)
#endif
#define KNOWS_OF_RETURN(w) (MEMORY(w).lives[ABSENT] > fence)
#define VOUCHES(p, w) (IS_SEALED(p) && !KNOWS_OF_RETURN(w) && (IS_ACTIVE(p) || IS_SEALED(w)))

inline learn_alone(w, p) {
  printf("witness %d vouches for witness %d\n", p, w);
  MEMORY(w).lives[ABSENT] = MAX(MEMORY(w).lives[ABSENT], fence);
  witness[w].alone = true;
  learn(w, p)
}

/* A peer that has yet to choose its life would answer under one that it may not have had. */
#define HAS_OWN_LIFE(p) (witness[p].phase != LEARNING)
#define ANSWERS(p, w) (HAS_OWN_LIFE(p) && (!witness[w].alone || VOUCHES(p, w)))

#define SEALS(w, p) \
  :: STEP(CAN_SEAL(w, p), seal(w)) \
  :: STEP(witness[w].phase == LEARNING && VOUCHES(p, w), learn_alone(w, p))
#define HEARS(w) :: STEP(MEMORY(w).lives[ABSENT] < fence && (!GONE || w != ABSENT), hear_fence(w))
#ifdef NO_RETURN_THROUGH_BOTH
#define RETURNS :: STEP(witness[ABSENT].phase == ANNOUNCING && witness[ABSENT].replied, witness[ABSENT].replied = 3)
#else
#define RETURNS
#endif
#define OUTLIVING \
  :: STEP(!fence && IS_ACTIVE(0), raise_fence(0)) \
  :: STEP(SICK && !sick, printf("the disk of witness 2 takes no more writes\n"); sick = true) \
  SEALS(0, 1) SEALS(1, 0) HEARS(0) HEARS(1) HEARS(2) RETURNS
#else
#define ANSWERS(p, w) true
#define OUTLIVING
#endif

/* Drops the body of an update if some receipt of p allows it. The worst case is that the disk drops it at once. */
inline trim(w, p, update) {
#ifdef NO_NAMED_LIVES_IN_TRIM
  for (i : 0 .. LIVES - 1) { n = n | witness[p].reported[i] }
#else
  receipts_that_count(p, w);
#endif
  for (d : 0 .. ALL) {
#if defined(NO_SECOND_DISK)
    u = DISK(w).have & BIT(update);
#elif defined(NO_COVERING)
    u = (n & BIT(d)) && (d & DISK(w).have & BIT(update));
#else
    u = (n & BIT(d)) && (d & BIT(update)) && COVERS(DISK(w).have, d);
#endif
    if
    :: u && (BODIES(w) & BIT(update)) ->
       printf("witness %d drops the body of update %d\n", w, update);
       MEMORY(w).folded = MEMORY(w).folded | BIT(update);
       DISK(w).folded = DISK(w).folded | BIT(update)
    :: else
    fi
  }
}

#ifdef NO_SNAPSHOT_CHECK
#define SNAPSHOT_FITS(w, p) true
#else
#define SNAPSHOT_FITS(w, p) COVERS(MEMORY(p).have | BODIES(w), MEMORY(w).have)
#endif

/* A snapshot carries the bodies that its sender still has, and the taker applies its own again. Only the rest is
 * known to be saved, so the taker keeps those bodies out of its totals. */
inline take_snapshot(w, p) {
  printf("witness %d takes a snapshot from witness %d\n", w, p);
#ifdef NO_BODIES_KEPT_OUT
  saved = saved | MEMORY(p).have;
#else
  saved = saved | MEMORY(p).folded;
#endif
  n = BODIES(w);
  MEMORY(w).have = MEMORY(p).have | n;
  MEMORY(w).folded = MEMORY(p).folded & ~n
}

/* After two disks are lost, a witness takes a snapshot from a subscriber, which has dropped the body of a saved update.
 * The worst case is that it has nothing else. The proof is that the update was saved before the witness chose its life,
 * and is missing when it has merged. While only one disk is lost, that must never happen. */
#ifdef NO_LOSS_PROOF
#define IS_LOST(w, update) (saved & BIT(update))
#else
#define IS_LOST(w, update) (HAS_MERGED(w) && (witness[w].claimed & BIT(update)))
#endif
#define CAN_RESCUE(w, update) (IS_LOST(w, update) && !(MEMORY(w).have & BIT(update)) && !MEMORY(w).folded)

inline rescue(w, update) {
  printf("witness %d takes a subscriber's snapshot with update %d\n", w, update);
  MEMORY(w).have = MEMORY(w).have | BIT(update);
  MEMORY(w).folded = BIT(update)
}

/* The witnesses are alike, so they may as well be numbered in the order of their first faults. */
#ifdef SEALING
#define IN_TURN(w, most) ((!GONE || w != ABSENT) && (!LATE || faults || (DISK(0).sealed && w == 1)))
#else
#define IN_TURN(w, most) (w <= most)
#endif
#define CAN_FAIL(w) (faults < FAULTS && IN_TURN(w, faults) && (!CALM || (IS_ACTIVE(0) && IS_ACTIVE(1) && IS_ACTIVE(2))))
#define CAN_LOSE_POWER (POWER_LOSS && faults == FAULTS - 1 && (CAN_FAIL(0) || CAN_FAIL(1)))
#define CAN_LOSE_DISK(w) (CAN_FAIL(w) && (damaged == NOBODY || damaged == w))
#define WAITS_FOR(w, p, round) (witness[w].phase == round && !(witness[w].replied & BIT(p)) && !(GONE && p == ABSENT))

#define WITH_UPDATE(w, update) \
  :: STEP(update < UPDATES && !(MEMORY(w).have & BIT(update)), receive(w, update))

#ifdef TRIMMING
#define TRIMS(w, p) \
  :: STEP(IS_ACTIVE(w) && (BODIES(w) & 1), trim(w, p, 0)) \
  :: STEP(IS_ACTIVE(w) && (BODIES(w) & 2), trim(w, p, 1)) \
  :: STEP(CAN_RESCUE(w, 0), rescue(w, 0)) \
  :: STEP(CAN_RESCUE(w, 1), rescue(w, 1)) \
  :: STEP(!COVERS(MEMORY(w).have, MEMORY(p).have) && SNAPSHOT_FITS(w, p), take_snapshot(w, p))
#else
#define TRIMS(w, p)
#endif

/* A witness tries its disk before it chooses a life. */
#ifdef NO_TRIAL
#define MAY_LEARN(w) true
#else
#define MAY_LEARN(w) (CAN_WRITE(w) || !witness[w].replied)
#endif

#define WITH_PEER(w, p) \
  :: STEP(WAITS_FOR(w, p, LEARNING) && MAY_LEARN(w), learn(w, p)) \
  :: STEP(WAITS_FOR(w, p, ANNOUNCING) && ANSWERS(p, w) && CAN_WRITE(p), announce(w, p)) \
  TRIMS(w, p)

#ifdef NO_WHOLE_VECTOR
#define MISSES(w) \
  :: STEP(IS_ACTIVE(w), printf("a receipt of witness %d is lost\n", w); witness[w].missed = DISK(w).have)
#else
#define MISSES(w)
#endif

/* An update can arrive at any time, from its publisher or as a repair. */
#define ACTIONS(w, p, q) \
  WITH_UPDATE(w, 0) WITH_UPDATE(w, 1) WITH_PEER(w, p) WITH_PEER(w, q) MISSES(w) \
  :: STEP(UNSYNCED(w) && CAN_WRITE(w), sync(w)) \
  :: STEP(HAS_MERGED(w) && CAN_WRITE(w), activate(w)) \
  :: STEP(!CALM && faults < FAULTS && IN_TURN(w, FAULTS - 1) && backup_of == NOBODY, take_backup(w)) \
  :: STEP(CAN_FAIL(w), restart(w); faults++) \
  :: STEP(CAN_LOSE_DISK(w), lose_disk(w); restart(w); faults++) \
  :: STEP(CAN_LOSE_POWER && CAN_LOSE_DISK(w), lose_disk(w); lose_power(); faults++)

active proctype cluster() {
  do
  ACTIONS(0, 1, 2)
  ACTIONS(1, 2, 0)
  ACTIONS(2, 0, 1)
  OUTLIVING
  :: STEP(CAN_LOSE_POWER, lose_power(); faults++)
  od
}
