/* How histories begin, and why empty or old folders never pass for the present one.
 *
 * The commands `found` and `restore` reach the witnesses one by one, and may be cut short and run again. Any folders
 * may be emptied, or replaced by copies. Three replicas keep marks, and any one of them may miss a save or be unheard.
 * Witnesses recover in one step here, since witnesses.pml has the details of that.
 *
 * Parameters:
 *   FAULTS  how many folders are emptied or replaced
 *   NO_...  switches one rule off, and the search must then fail
 */

#define LAST_HISTORY 3
#define MOST_SAVED 2

/* A history's number is also its generation, and zero is none. `saved` counts its updates. */
typedef Folder {
  byte history;
  byte saved;
  bool prepared   /* `found` has written it, and it has no checkpoint */
}

Folder disk[3], copy[3], mark[3];
bool was_founded[LAST_HISTORY + 1];
byte drawn;                  /* the last history that a command has drawn */
byte named;                  /* the identity in the witnesses' cluster file */
byte founding, restoring;    /* how many witnesses the command has yet to reach, plus one */
byte running;                /* the history under which the witnesses have recovered */
byte true_history, true_saved;
byte faults;
bool harmed, kept = true, resumed = true;
byte i, best, most, lost;    /* scratch, zero between steps */
bool fit;

inline put(to, of_history, count, is_prepared) { to.history = of_history; to.saved = count; to.prepared = is_prepared }

#ifdef NO_NAME_FIRST
#define MAY_SAVE true
#define IS_LOST(w) (disk[w].history == 0)
#else
#define MAY_SAVE (named != 0)
#define IS_LOST(w) (disk[w].history == 0 || (disk[w].prepared && disk[w].history != named))
#endif

#ifdef NO_REFUSING
#define MAY_PREPARE(w) (disk[w].history == 0 || disk[w].prepared)
#else
#define MAY_PREPARE(w) (named == 0 && (disk[w].history == 0 || disk[w].prepared))
#endif

#ifdef NO_GENERATIONS
#define IS_VOID(r) (mark[r].history != best)
#elif defined(NO_VOIDING)
#define IS_VOID(r) (mark[r].history == 0)
#else
#define IS_VOID(r) (mark[r].history == 0 || (mark[r].history < best && !was_founded[best]))
#endif

#ifdef NO_MARKS
#define COVERS(r) true
#else
#define COVERS(r) (IS_VOID(r) || (mark[r].history == best && mark[r].saved <= most))
#endif

#ifdef NO_QUORUM
#define IS_HEARD(r, odd) (r == odd)
#else
#define IS_HEARD(r, odd) (r != odd)
#endif

inline recover(odd) {
  fit = true;
  for (i : 0 .. 2) {
    if
    :: IS_LOST(i) -> lost++
    :: else ->
       fit = fit && (best == 0 || best == disk[i].history);
       best = disk[i].history;
       most = (disk[i].saved > most -> disk[i].saved : most)
    fi
  }
  for (i : 0 .. 2) { fit = fit && (!IS_HEARD(i, odd) || COVERS(i)) }
  if
  :: fit && lost < 2 ->
     printf("the witnesses recover history %d with %d updates\n", best, most);
     running = best;
     for (i : 0 .. 2) { put(disk[i], best, most, false) }
     /* Only a restore gives saved updates up. */
     kept = true_saved == 0 || (best == true_history && most >= true_saved) || (best > true_history && !was_founded[best]);
     assert(kept)
  :: else ->
     /* With every command finished and no folder harmed since, they need no operator. */
     resumed = harmed;
     assert(resumed)
  fi;
  i = 0; best = 0; most = 0; lost = 0; fit = false
}

inline save(lagging, missing) {
  true_saved = (running == true_history -> true_saved : 0) + 1;
  true_history = running;
  for (i : 0 .. 2) {
    if :: i != lagging -> disk[i].saved = true_saved :: else fi;
    if :: i != missing -> put(mark[i], running, true_saved, false) :: else fi
  }
  i = 0
}

#define IS_IDLE (!running && !founding && !restoring)
#define CAN_SAVE (running && (running != true_history || true_saved < MOST_SAVED))

#define ACTIONS(n) \
  :: d_step { !running && !restoring && MAY_SAVE && (named || founding == 1) -> recover(n) } \
  :: d_step { CAN_SAVE -> save(2, n) } \
  :: d_step { founding == n + 2 && MAY_PREPARE(n) -> put(disk[n], drawn, 0, true); founding-- } \
  :: d_step { restoring == n + 2 -> put(disk[n], drawn, 0, false); restoring-- } \
  :: d_step { IS_IDLE && faults < FAULTS -> put(disk[n], 0, 0, false); harmed = true; faults++ } \
  :: d_step { IS_IDLE && faults < FAULTS -> \
              put(disk[n], copy[n].history, copy[n].saved, copy[n].prepared); harmed = true; faults++ }

active proctype cluster() {
end:
  do
  ACTIONS(0)
  ACTIONS(1)
  ACTIONS(2)
  :: d_step { IS_IDLE && drawn < LAST_HISTORY -> drawn++; was_founded[drawn] = true; founding = 4 }
  :: d_step { founding == 1 -> named = drawn; founding = 0 }
  :: d_step { IS_IDLE && named && drawn < LAST_HISTORY -> drawn++; restoring = 4; harmed = true }
  :: d_step { restoring == 1 -> restoring = 0; harmed = false }
  :: d_step { !IS_IDLE -> printf("the power fails\n"); running = 0; founding = 0; restoring = 0 }
  :: d_step { faults == 0 -> for (i : 0 .. 2) { put(copy[i], disk[i].history, disk[i].saved, disk[i].prepared) } i = 0 }
  /* No disk of any node is mounted, so only the cluster file is left. */
  :: d_step { IS_IDLE && faults < FAULTS ->
              for (i : 0 .. 2) { put(disk[i], 0, 0, false); put(mark[i], 0, 0, false) }
              i = 0; harmed = true; faults = FAULTS }
  od
}
