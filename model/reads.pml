/* Reads that never go down, for one replica and two sources of answers. A source is a witness, or the replica's own
 * totals.
 *
 * A set of updates is a bit mask, and so a vector. An answer states its age: its totals hold every update that was
 * saved longer ago than that. The replica takes an answer if it is a later version from the same run of the same source
 * as the last, or if it was proved after the last was received. All of the last was saved by then, so it is in there.
 * While nothing can be proved, it takes one whose vector covers the vector that the last one named.
 *
 * A request arrives at once, which makes the replica's claim of freshness as strong as it can be. An answer arrives at
 * once too, or stays in the network, one at a time, to arrive at any later moment and any number of times.
 *
 * Parameters:
 *   TICKS   how far the clock runs
 *   FAULTS  how many times a source restarts, with any part of its totals
 *   NO_...  switches one rule off, and the search must then fail
 */

#define COVERS(big, small) (((small) & ~(big)) == 0)
#define SIZE(vector) (((vector) & 1) + ((vector) >> 1))
#define NOBODY 2
#define DELAYED 0
#define PROMPT 1

typedef Source {
  byte has;
  byte life;
  byte proved  /* it has all that was saved before this tick */
}

typedef Answer {
  byte source = NOBODY;
  byte life;
  byte vector;  /* its size serves as its version */
  byte age;
  byte asked_at
}

Source source[2];
Answer flying[2];
Answer last;
byte last_received;
byte now;
byte saved;
byte saved_before[TICKS + 1];
byte faults;

byte s, f, u;  /* scratch, zero between steps */

inline require(property, holds) {
  property = holds;
  assert(property)
}
bool rising = true, fresh = true;

inline take_update() {
#ifndef NO_SAVED_ONLY
  u = u & saved;
#endif
  source[s].has = source[s].has | u
}

/* With no witness, a replica takes a peer's totals in place of its own. */
#ifdef NO_IMAGE_CHECK
#define TAKES_IMAGE (SIZE(source[1 - s].has) >= SIZE(source[s].has))
#else
#define TAKES_IMAGE COVERS(source[1 - s].has, source[s].has)
#endif

inline answer() {
  flying[f].source = s;
  flying[f].life = source[s].life;
  flying[f].vector = source[s].has;
  flying[f].age = now - source[s].proved;
  flying[f].asked_at = now
}

inline forget() {
  flying[f].source = NOBODY;
  flying[f].life = 0;
  flying[f].vector = 0;
  flying[f].age = 0;
  flying[f].asked_at = 0
}

/* The answer was made at some time after the request was sent. The replica cannot tell when. */
#ifdef NO_TIME_SINCE_SENT
#define PROVED (now - flying[f].age)
#else
#define PROVED (flying[f].asked_at - flying[f].age)
#endif

#ifdef NO_RUN
#define SAME_RUN true
#else
#define SAME_RUN (flying[f].life == last.life)
#endif

#ifdef NO_VERSION
#define LATER true
#else
#define LATER (SIZE(flying[f].vector) >= SIZE(last.vector))
#endif

#if defined(NO_WAIT_FOR_PROOF)
#define COVERS_LAST true
#elif defined(NO_PROOF_AFTER_RECEIPT)
/* A later proof is not enough: an answer may hold more than its own proof demands. */
#define COVERS_LAST (PROVED > last.asked_at - last.age)
#else
#define COVERS_LAST (PROVED > last_received)
#endif

#ifdef NO_NAMED_VECTOR
#define HAS_LAST (SIZE(flying[f].vector) >= SIZE(last.vector))
#else
#define HAS_LAST COVERS(flying[f].vector, last.vector)
#endif

#define ACCEPTS ((flying[f].source == last.source && SAME_RUN && LATER) || COVERS_LAST || HAS_LAST)

inline accept() {
  printf("the replica answers %d\n", flying[f].vector);
  require(fresh, (PROVED <= 0 || COVERS(flying[f].vector, saved_before[PROVED])));
  require(rising, COVERS(flying[f].vector, last.vector));
  last.source = flying[f].source;
  last.life = flying[f].life;
  last.vector = flying[f].vector;
#ifdef NO_PROOF_AFTER_RECEIPT
  last.age = flying[f].age;
  last.asked_at = flying[f].asked_at;
#endif
  last_received = now
}

inline receive() {
  if
  :: flying[f].source != NOBODY && ACCEPTS -> accept()
  :: else
  fi
}

inline pick(choice, first, second) {
  if
  :: choice = first
  :: choice = second
  fi
}

active proctype world() {
  do
  :: atomic {
       pick(s, 0, 1);
       if
       :: now < TICKS -> now++; saved_before[now] = saved; printf("tick %d\n", now)
       :: pick(u, 1, 2); saved = saved | u; printf("update %d is saved\n", u)
       :: pick(u, 1, 2); take_update(); printf("source %d has %d\n", s, source[s].has)
       :: COVERS(source[s].has, saved_before[now]) -> source[s].proved = now; printf("source %d proves now\n", s)
       :: TAKES_IMAGE -> source[s].has = source[1 - s].has; printf("source %d takes the other's totals\n", s)
       :: f = PROMPT; answer(); printf("source %d answers\n", s); receive(); forget()
       :: f = DELAYED; answer(); printf("source %d answers %d, which is delayed\n", s, source[s].has)
       :: f = DELAYED; receive()
       :: faults < FAULTS && s == 0 ->
          faults++; source[s].life++; source[s].proved = 0; pick(u, 0, 1); source[s].has = source[s].has & u;
          printf("source %d restarts with %d\n", s, source[s].has)
       fi;
       s = 0; f = 0; u = 0
     }
  od
}
