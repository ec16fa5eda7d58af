/* One unban, the actors, and the witnesses' register, while the host's flood goes on.
 *
 * Actor 0 takes the unban. An actor that has it bans the host no more. Any message may be lost, so every cut and pause
 * is among the runs. One message at a time may also stay in the network, to arrive at any later moment.
 *
 * Each answer carries its sender's orders, so a grant is only an answer to a recent question: from the register, or from
 * enough actors to make a majority with the asker. An actor starts a ban only under a grant, and keeps one without.
 *
 * Properties:
 *   lifted  Once the unban is confirmed, no actor bans the host.
 *   fenced  No actor starts a ban later than GRANT ticks after the register has the unban and the actors that lack it
 *           are no majority. This is for an unban that is not confirmed, and holds while no folder goes back.
 *
 * Parameters:
 *   ACTORS  how many there are
 *   GRANT   how many ticks a grant lasts, for `fenced`. With 0 the search is for `lifted`, and nobody needs a grant.
 *   FAULTS  how many times an actor restarts, on its own folder or on one from before the unban
 *   CALM    no message stays in the network
 *   NO_...  switches one rule off, and the search must then fail
 */


#define REGISTER ACTORS
#define NOBODY 255
#define EACH(i) for (i : 0 .. ACTORS - 1)
#define MOST(count) (2 * (count) > ACTORS)

typedef Actor {
  byte life;
  bit has;                 /* the unban */
  bit bans;
  bit is_caught_up = 1;
  byte left[ACTORS + 1];   /* the ticks for which each source's last answer still counts */
  byte first = NOBODY;     /* its life that actor 0 has heard to have the unban */
  bit second               /* that life has answered again, since all had it */
}

typedef Answer {
  byte from = NOBODY;
  byte to;
  byte life;  /* of the asker */
  bit has;
  bit is_caught_up;
  byte left
}

Actor actor[ACTORS];
Answer flying;
bit is_given, is_saved, is_in_second_round, is_confirmed, has_lost_folder;
byte fence_age = NOBODY;
byte faults;

byte a, b, i, count, answer_has, answer_vouches;  /* scratch, zero between steps */
bit lifted = 1, fenced = 1;

inline pick(who, last) {
  who = 0;
  do
  :: who < last -> who++
  :: break
  od
}

inline take(asker, source, news, vouches, ticks) {
  actor[asker].has = actor[asker].has | news;
  actor[asker].bans = actor[asker].bans & !actor[asker].has;
  actor[asker].is_caught_up = actor[asker].is_caught_up | vouches;
  actor[asker].left[source] = (ticks > actor[asker].left[source] -> ticks : actor[asker].left[source])
}

/* Actor a asks b, which may be the register. The question carries a's orders too. */
inline ask() {
  if
  :: b == REGISTER -> is_saved = is_saved | actor[a].has
  :: else -> take(b, a, actor[a].has, 0, 0)
  fi;
  answer_has = (b == REGISTER -> is_saved : actor[b].has);
  answer_vouches = (b == REGISTER -> 1 : actor[b].is_caught_up);
  if
  :: take(a, b, answer_has, answer_vouches, GRANT);
     if
     :: GRANT == 0 && a == 0 && b != REGISTER && actor[0].has && !is_in_second_round -> actor[b].first = actor[b].life
#ifdef NO_SAME_LIFE
     :: a == 0 && b != REGISTER && is_in_second_round -> actor[b].second = 1
#else
     :: a == 0 && b != REGISTER && is_in_second_round -> actor[b].second = actor[b].first == actor[b].life
#endif
     :: else
     fi
#ifndef CALM
  :: flying.from == NOBODY ->
     flying.from = b; flying.to = a; flying.life = actor[a].life;
     flying.has = answer_has; flying.is_caught_up = answer_vouches; flying.left = GRANT
#endif
  fi
}

inline arrive() {
#ifdef NO_TIME_OF_QUESTION
  flying.left = GRANT;
#endif
  if
#ifndef NO_LIFE_OF_QUESTION
  :: flying.life != actor[flying.to].life
#endif
  :: else -> take(flying.to, flying.from, flying.has, flying.is_caught_up, flying.left)
  fi;
  flying.from = NOBODY; flying.to = 0; flying.life = 0; flying.has = 0; flying.is_caught_up = 0; flying.left = 0
}

inline tick() {
  EACH(a) {
    for (b : 0 .. ACTORS) {
      actor[a].left[b] = (actor[a].left[b] > 0 -> actor[a].left[b] - 1 : 0)
    }
  }
  flying.left = (flying.left > 0 -> flying.left - 1 : 0);
  fence_age = (fence_age < GRANT -> fence_age + 1 : fence_age)
}

inline start_ban() {
  count = 1;
  EACH(i) { count = count + (actor[a].left[i] > 0) }
#if defined(NO_GRANT) || GRANT == 0
#define GRANTED true
#elif defined(NO_MAJORITY)
#define GRANTED (actor[a].left[REGISTER] > 0 || count > 1)
#else
#define GRANTED (actor[a].left[REGISTER] > 0 || MOST(count))
#endif
  if
  :: GRANTED && actor[a].is_caught_up && !actor[a].has && !actor[a].bans ->
#if GRANT == 0 || defined(NO_EVERY_ACTOR)
     actor[a].bans = 1;
#endif
     fenced = GRANT == 0 || fence_age != GRANT || has_lost_folder;
     assert(fenced)
  :: else
  fi
}

/* The call that waits for the confirmation dies with actor 0. */
inline restart() {
  faults++;
  actor[a].life++;
  actor[a].bans = 0;
#ifndef NO_CATCHING_UP
  actor[a].is_caught_up = 0;
#endif
  for (i : 0 .. ACTORS) { actor[a].left[i] = 0 }
  if
  :: actor[a].has -> actor[a].has = 0; has_lost_folder = GRANT > 0
  :: true
  fi
}

inline judge() {
  count = 0;
  EACH(i) { count = count + !actor[i].has }
#if defined(NO_REGISTER_IN_FENCE)
#define FENCES (!MOST(count))
#elif defined(NO_ACTORS_IN_FENCE)
#define FENCES is_saved
#else
#define FENCES (is_saved && !MOST(count))
#endif
  fence_age = (GRANT > 0 && fence_age == NOBODY && FENCES -> 0 : fence_age);

  count = 0;
  EACH(i) { count = count + (i == 0 || actor[i].first != NOBODY) }
#if defined(NO_REGISTER) || defined(NO_REGISTER_FIRST)
  is_in_second_round = is_given && count == ACTORS;
#else
  is_in_second_round = is_given && count == ACTORS && is_saved;
#endif

  count = 0;
  EACH(i) { count = count + (i == 0 || actor[i].second) }
#if defined(NO_EVERY_ACTOR)
#define CONFIRMS (fence_age == GRANT)
#elif defined(NO_SECOND_ROUND)
#define CONFIRMS is_in_second_round
#elif defined(NO_REGISTER)
#define CONFIRMS (is_in_second_round && count == ACTORS)
#else
#define CONFIRMS (is_in_second_round && count == ACTORS && is_saved)
#endif
  is_confirmed = is_confirmed || (CONFIRMS && actor[0].life == 0);

  EACH(i) { lifted = lifted && !(is_confirmed && actor[i].bans) }
  assert(lifted)
}

active proctype world() {
  do
  :: atomic {
       if
       :: !is_given && actor[0].life == 0 -> is_given = 1; take(0, 0, 1, 0, 0)
       :: pick(a, ACTORS - 1); pick(b, ACTORS); if :: a != b -> ask() :: else fi
       :: flying.from != NOBODY -> arrive()
       :: tick()
       :: pick(a, ACTORS - 1); start_ban()
       :: faults < FAULTS -> pick(a, ACTORS - 1); restart()
       fi;
       judge();
       a = 0; b = 0; i = 0; count = 0; answer_has = 0; answer_vouches = 0
     }
  od
}
