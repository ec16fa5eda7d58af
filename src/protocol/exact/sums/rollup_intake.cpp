#include "protocol/exact/sums/rollup_intake.hpp"

#include <algorithm>
#include <numeric>

#include "protocol/base/fast_timers.hpp"
#include "protocol/base/timers.hpp"
#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

using Fit = SavedVector::Fit;

constexpr std::size_t kUsualAssemblies = 12;
/// Over a link that carries 1.5 times the stream, rollups of twice its size are sent while a whole one crosses.
constexpr std::size_t kWholesHeld = 6;
constexpr std::size_t kClosedKept = 64;
/// One train, and a little more.
constexpr std::uint32_t kFewPages = 64;
/// So few are not worth a wait for a neighbour to fetch them.
constexpr std::size_t kMostFetchedAlone = 8;
/// After this many pages from the sender, a peer is tried again.
constexpr std::uint32_t kPagesFromSender = 512;
/// It fetches pages this much faster than they are lost, at least, and no more slowly than the whole stream comes.
constexpr double kCatchingUp = 1.4;
/// From one rollup to the next.
constexpr double kLossRemembered = 0.75;
constexpr double kPagesServedPerSecond = 50'000;
/// How long the sender that it follows may take to bring its next rollup.
constexpr Duration kNextRollup = sums::kRollupInterval + sums::kStalled;
/// Polls are a nap apart. After this long, the pages that waited for it may have overflowed their queue.
constexpr Duration kStandstill = std::chrono::milliseconds(600);
/// By then it has heard of all rollups that were sent meanwhile.
constexpr Duration kAfterStandstill = 3 * sums::kLongestSending;
/// Fetching so many is little work even for a full host.
constexpr std::uint32_t kMostFetchedAfterStandstill = 512;

/// A key takes at most 21 bytes, and a head has at most 65,535 pages.
constexpr std::size_t kMostPages = (kMaxKeys / 16) + UINT16_MAX;

/// Where a whole rollup on its way will lead, if that is known.
const SavedVector* target_of(const auto* whole) { return whole != nullptr && whole->head ? &whole->target : nullptr; }

bool leads_on(const RollupHead& head, const SavedVector* target) {
  return target != nullptr && target->fit(head) != Fit::kBeyond;
}

bool is_replaced(const std::optional<RollupHead>& head, const SavedVector* target) {
  return target != nullptr && head && !leads_on(*head, target);
}

/// A rollup shows that it is old only by a stream that it lists, so one that was cut while nothing was saved would for
/// good seem to be ahead. If it brings nothing when `adopted` has moved the vector, it is taken for old.
Fit fit_after(const RollupHead& adopted, bool has_moved, const RollupHead& other, const SavedVector& vector) {
  const bool is_later = other.standing.run == adopted.standing.run && other.standing.at_ns > adopted.standing.at_ns;
  const bool brings_nothing = std::ranges::all_of(
      other.streams, [&](const StreamSpan& span) { return vector.number_of(span.to) >= span.to.number; });
  const Fit fit = vector.fit(other);
  return fit == Fit::kBehind && has_moved && brings_nothing && !is_later ? Fit::kBeyond : fit;
}

/// A rollup that had to be fetched may be old, and shows no sender whose next is worth waiting for.
Time time_of_progress(const RollupHead& head, bool was_multicast, Time now) {
  return head.whole || was_multicast ? now : kLongAgo;
}

Time if_to_come(Time time, Time now) { return time > now ? time : kNever; }

}  // namespace

RollupIntake::RollupIntake(Context& context, const Segments& segments, RolledTotals& totals, PageSources sources,
                           OnAdopted on_adopted)
    : context_(&context),
      segments_(&segments),
      totals_(&totals),
      on_adopted_(std::move(on_adopted)),
      sources_(std::move(sources)),
      served_(kPagesServedPerSecond, 2 * kPagesFromSender) {}

RollupIntake::Assembly* RollupIntake::open(NodeId sender, const SentRollup& shape, bool only_whole, Time now) {
  const auto found = std::ranges::find(assemblies_, shape.id, [](const Assembly& one) { return one.rollup.id(); });
  if (found != assemblies_.end()) {
    return &*found;
  }
  if (std::ranges::find(closed_, shape.id) != closed_.end() || (only_whole && !needs_whole_) || shape.head_pages == 0 ||
      shape.head_pages > shape.pages || shape.pages > kMostPages || shape.spares > Parity::kMostSpares) {
    return nullptr;
  }
  std::size_t held = 0;
  for (Assembly& earlier : assemblies_) {
    held += earlier.rollup.pages();
    if (earlier.sender == sender && !earlier.only_whole && !only_whole && earlier.arrived > 0) {
      seal(earlier, now);
    }
  }
  if (assemblies_.size() >= kUsualAssemblies && (whole() == nullptr || held > kWholesHeld * whole()->rollup.pages())) {
    const auto plain = std::ranges::find(assemblies_, false, &Assembly::only_whole);
    close(plain == assemblies_.end() ? assemblies_.begin() : plain);
  }
  Assembly& assembly = assemblies_.emplace_back(Assembly{
      Rollup(totals_->pool(), shape.id, shape.pages, shape.head_pages, shape.spares), sender, only_whole, now, now});
  assembly.missing.resize(shape.head_pages);
  std::iota(assembly.missing.begin(), assembly.missing.end(), 0U);
  return &assembly;
}

void RollupIntake::close(std::list<Assembly>::iterator assembly) {
  closed_.push_back(assembly->rollup.id());
  if (closed_.size() > kClosedKept) {
    closed_.pop_front();
  }
  wants_whole_since_ = assembly->only_whole ? kNever : wants_whole_since_;
  assemblies_.erase(assembly);
}

void RollupIntake::seal(Assembly& assembly, Time at) {
  if (assembly.sealed == kNever) {
    assembly.sealed = assembly.progressed = at;
    unsettled_ = true;
  }
}

void RollupIntake::on_page(NodeId from, const Frame& frame, Time now) {
  context_->with<RollupPage>(frame, [&](const RollupPage& page) {
    const bool only_whole = is_for_catching_up(frame);
    Assembly* const assembly =
        open(frame.sender(), {page.rollup, page.pages, page.head_pages, page.spares}, only_whole, now);
    totals_->spare_pool(needs_whole_);
    if (assembly == nullptr || !assembly->rollup.keep(page.index, frame.bytes())) {
      ++context_->metrics.dropped_duplicate;
      return;
    }
    if (is_shared(*assembly)) {
      sources_.pass_on(from, frame);
    }
    note_arrival(*assembly, from, page, now);
  });
}

void RollupIntake::note_arrival(Assembly& assembly, NodeId from, const RollupPage& page, Time now) {
  assembly.source_has_answered = assembly.source_has_answered || from == assembly.source;
  if (assembly.arrived++ == 0 && assembly.only_whole && assembly.sealed == kNever) {
    // A replica that joins late does better to wait for the next multicast than to fetch most of this one alone.
    assembly.worth_fetching =
        !totals_->takes_all() || page.index <= page.head_pages + std::max<std::size_t>(page.pages / 4, kFewPages / 2);
  }
  // The last spare follows the head, in case that is lost.
  const bool ends =
      page.index < page.head_pages || (page.spares > 0 && page.index + 1 == assembly.rollup.parity().with_spares());
  if (is_fabric(from)) {
    multicast_at_ = now;
    assembly.brought += page.index < page.pages ? 1 : 0;
    assembly.left_to_neighbours = assembly.left_to_neighbours == kNever ? kNever : now;
    assembly.was_multicast =
        assembly.was_multicast || ends || !totals_->takes_all() || 2 * assembly.arrived > page.pages;
  }
  if (assembly.pull) {
    assembly.pull->on_page(page.index, now);
  }
  if (ends) {
    seal(assembly, now);
  }
  assembly.progressed = now;
  page_at_ = assembly.only_whole ? page_at_ : now;
  unsettled_ = unsettled_ || assembly.sealed != kNever;
}

void RollupIntake::on_announced(NodeId sender, const SentRollup& sent, bool only_whole, Duration detour, Time now) {
  if (Assembly* const assembly = sent.id == 0 ? nullptr : open(sender, sent, only_whole, now)) {
    assembly->was_multicast = assembly->was_multicast || (sent.multicast && assembly->arrived > 0);
    assembly->was_given_up = !sent.multicast;
    // The word may have overtaken the last pages, which the fast thread passes on only when it wakes.
    seal(*assembly, now + sums::kBurstInterval + timers::kFastDoze + (sent.multicast ? detour : Duration{}));
  }
}

bool RollupIntake::read_head(Assembly& assembly) {
  assembly.head = assembly.rollup.read_head();
  if (!assembly.head || !segments_->is_possible(assembly.head->pages.size(), assembly.head->keys)) {
    return false;
  }
  const std::vector<std::uint16_t> pages = totals_->make_room(*assembly.head);
  std::uint32_t page = assembly.rollup.head_pages();
  for (std::size_t segment = 0; segment < pages.size(); ++segment) {
    for (const std::uint32_t end = page + pages[segment]; page < end; ++page) {
      if (totals_->takes(segment) && !assembly.rollup.has(page)) {
        assembly.missing.push_back(page);
      }
    }
  }
  // Replicas that fetch the same rollup start at different places, and so can serve each other.
  if (assembly.missing.size() > kFewPages) {
    const auto start = static_cast<std::ptrdiff_t>(context_->random() % assembly.missing.size());
    std::ranges::rotate(assembly.missing, assembly.missing.begin() + start);
  }
  assembly.fit = totals_->vector().fit(*assembly.head);
  assembly.height = totals_->vector().height();
  for (const StreamSpan& span : assembly.head->streams) {
    assembly.height += span.to.number - totals_->vector().number_of(span.to);
  }
  if (!assembly.pulls_all || assembly.fit != Fit::kWithin) {
    assembly.pull.reset();
  }
  for (const StreamSpan& span : assembly.only_whole ? assembly.head->streams : std::vector<StreamSpan>{}) {
    assembly.target.advance(span.to);
  }
  return page == assembly.rollup.pages();
}

void RollupIntake::note_loss(const Assembly& adopted) {
  if (const std::uint32_t pages = adopted.rollup.pages(); adopted.was_multicast && totals_->takes_all()) {
    expected_ = (kLossRemembered * expected_) + pages;
    lost_ = (kLossRemembered * lost_) + pages - std::min(adopted.brought, pages);
  }
}

void RollupIntake::settle(Time now) {
  for (auto next = assemblies_.begin(); next != assemblies_.end();) {
    const auto assembly = next++;
    std::erase_if(assembly->missing, [&](std::uint32_t page) { return assembly->rollup.has(page); });
    const bool is_useless = (!assembly->head && assembly->missing.empty() && !read_head(*assembly)) ||
                            assembly->fit == Fit::kBeyond || (assembly->sealed != kNever && !assembly->worth_fetching);
    if (is_useless) {
      close(assembly);
    } else if (assembly->missing.empty() && assembly->fit == Fit::kWithin) {
      const RollupHead head = std::move(*assembly->head);
      const NodeId sender = assembly->sender;
      const Time opened = assembly->opened;
      const bool moves = head.whole || head.digest != totals_->vector().digest();
      // One from a witness that is stuck must not prolong the wait for another's.
      if (moves) {
        adopted_at_ = std::max(adopted_at_, time_of_progress(head, assembly->was_multicast, now));
        followed_ = sender;
      }
      note_loss(*assembly);
      totals_->adopt(std::move(assembly->rollup), head);
      close(assembly);
      ++(head.whole ? context_->metrics.snapshots_installed : context_->metrics.rollups_adopted);
      on_adopted_(sender, head, now);
      for (Assembly& other : assemblies_) {
        other.fit = other.head ? fit_after(head, moves, *other.head, totals_->vector()) : other.fit;
        other.progressed = now;
      }
      // What another has only been heard to send is most likely older, and so is an earlier one whose head never came.
      // If it is not, its sender will name it again.
      assemblies_.remove_if([&](const Assembly& other) {
        const bool is_headless = !other.head && !other.only_whole && other.sealed != kNever && other.opened < opened;
        return is_headless || (other.arrived == 0 && other.sender != sender);
      });
      next = assemblies_.begin();
    }
  }
}

Duration RollupIntake::timeout_of(const Assembly& assembly, Duration of_link) const {
  const auto found = timeouts_.find(assembly.sender);
  return found == timeouts_.end() ? of_link : std::max(of_link, found->second);
}

void RollupIntake::begin_pull(Assembly& assembly, PullPace& pace) {
  // Waiting for the head to name the other pages would cost a round trip.
  assembly.pulls_all = !assembly.head && !assembly.only_whole && assembly.sender == followed_ && totals_->takes_all();
  std::vector<std::uint32_t> wanted = assembly.missing;
  for (std::uint32_t page = assembly.rollup.head_pages(); assembly.pulls_all && page < assembly.rollup.pages();
       ++page) {
    if (!assembly.rollup.has(page)) {
      wanted.push_back(page);
    }
  }
  PagePull& pull = assembly.pull.emplace(pace);
  for (const std::uint32_t page : wanted) {
    pull.want(page);
  }
  if ((assembly.head || assembly.pulls_all) && !assembly.only_whole) {
    // These pages are part of its stream. A pull that brought them more slowly would fall behind for good.
    const std::chrono::duration<double> span = std::max(assembly.sealed - assembly.opened, sums::kRollupInterval);
    const auto missing = static_cast<double>(wanted.size());
    assembly.least_rate = std::max(kCatchingUp * missing, assembly.arrived + missing) / span.count();
    // The small rollups that follow the end of traffic must not slow down the last large one.
    pace.set_least_rate(std::ranges::max_element(assemblies_, {}, &Assembly::least_rate)->least_rate);
  }
}

Time RollupIntake::ask(Assembly& assembly, PagePull& pull, Duration timeout, Time now) {
  const auto has = [&](std::uint32_t page) { return assembly.rollup.has(page); };
  if (const PageRequest request{assembly.rollup.id(), pull.next(has, timeout, now)}; !request.runs.empty()) {
    context_->send(assembly.source, request);
    ++context_->metrics.repair_requests_sent;
    for (const PageRun& run : request.runs) {
      assembly.asked_of_source += run.count;
    }
  }
  assembly.progressed = std::min(pull.unanswered_since(), now);
  return pull.due(timeout, now);
}

std::optional<Time> RollupIntake::fetch_nearby(Assembly& assembly, Duration of_link, Time now) {
  const Duration nearby = sources_.timeout(of_link);
  if (assembly.left_to_neighbours == kNever) {
    const bool begins = !assembly.pull;
    if (begins) {
      begin_pull(assembly, nearby_pace_);
    }
    PagePull& pull = *assembly.pull;
    const bool has_lost = pull.expire(nearby, now);
    if (!has_lost || std::exchange(assembly.source_has_answered, false)) {
      assembly.source = begins || has_lost ? sources_.neighbour() : assembly.source;
      return ask(assembly, pull, nearby, now);
    }
    assembly.pull.reset();
    assembly.left_to_neighbours = now;
  }
  const Time turn = assembly.left_to_neighbours + sources_.wait(assembly.rollup.id(), timeout_of(assembly, of_link));
  const bool are_few = assembly.head && assembly.missing.size() <= kMostFetchedAlone;
  if (now >= turn || (are_few && context_->places.same_region(context_->self, assembly.sender))) {
    return std::nullopt;
  }
  assembly.pull.reset();
  assembly.progressed = now;
  return turn;
}

Time RollupIntake::fetch(Assembly& assembly, Duration of_link, Time now) {
  if (now < assembly.sealed) {
    return assembly.sealed;
  }
  const Duration timeout = timeout_of(assembly, of_link);
  if (const std::optional<Time> due = is_shared(assembly) ? fetch_nearby(assembly, of_link, now) : std::nullopt) {
    return *due;
  }
  const bool begins = !assembly.pull;
  if (begins) {
    begin_pull(assembly, pace_);
  }
  PagePull& pull = *assembly.pull;
  const bool has_lost = pull.expire(timeout, now);
  const bool is_peer = role_of(assembly.source) == Role::kReplica;
  // Requests that overlap never leave the pull silent, however long the way to the sender loses them all.
  const bool is_cut_off = pull.unanswered_since() < now - (2 * timeout);
  const bool is_unheard = has_lost && (pull.is_silent() || is_cut_off);
  if (begins || (is_peer ? has_lost : assembly.asked_of_source >= kPagesFromSender || is_unheard)) {
    // A peer drops a rollup when the next replaces it, which is too soon for a far replica. One that is only far
    // from the sender turns to a peer when the sender does not answer. Peers are all of its own region.
    const bool is_near = context_->places.regions() > 1 || (is_cut_off ? of_link : timeout) < sums::kLull;
    const bool tries_peer = (begins || !is_peer) && is_near;
    assembly.source = (tries_peer ? sources_.peer() : std::nullopt).value_or(assembly.sender);
    assembly.asked_of_source = 0;
  }
  return ask(assembly, pull, timeout, now);
}

RollupIntake::Assembly* RollupIntake::whole() {
  const auto found =
      std::ranges::find_if(assemblies_, [](const Assembly& one) { return one.only_whole && one.worth_fetching; });
  return found == assemblies_.end() ? nullptr : &*found;
}

/// All replicas fetching a rollup at once is a heavy load. After a fork, the next multicast serves both branches.
bool RollupIntake::is_fetched_at_once(const Assembly& assembly, Time now) const {
  // The last rollup of a sender that has been replaced must not start the wait for its successor's anew.
  if (assembly.sender == followed_
          ? assembly.was_multicast || assembly.was_given_up
          : assembly.was_multicast && (!assembly.head || now - assembly.sealed > kNextRollup)) {
    return true;
  }
  // Its sender has moved its base on, so no later multicast will serve in its place. Or that sender has begun its next
  // multicast, and the one that this replica follows has not overtaken it in a whole interval.
  return assembly.fit == Fit::kWithin && std::ranges::any_of(assemblies_, [&](const Assembly& other) {
           const bool took_over = assembly.was_multicast && other.arrived > 0;
           return other.sender == assembly.sender && other.opened > assembly.opened && !other.only_whole &&
                  (other.fit == Fit::kBehind || took_over);
         });
}

/// One that has begun is left only while others get adopted, or a replica that is slow to fetch would finish none.
bool RollupIntake::is_superseded(const Assembly& assembly, bool has_waited, Duration timeout, Time now) const {
  if (!assembly.head || timeout >= sums::kLull || (assembly.has_begun() && now - adopted_at_ > sums::kRollupOverdue)) {
    return false;
  }
  return std::ranges::any_of(assemblies_, [&](const Assembly& other) {
    const bool leads_further =
        other.head && !other.only_whole && other.fit == Fit::kWithin && other.height > assembly.height;
    return leads_further && (!assembly.has_begun() || other.missing.size() < 2 * assembly.missing.size()) &&
           (other.has_begun() || has_waited || is_fetched_at_once(other, now)) && is_advancing(other, timeout, now);
  });
}

bool RollupIntake::is_advancing(const Assembly& assembly, Duration timeout, Time now) {
  return now - assembly.progressed <= sums::kLull + (2 * timeout);
}

Time RollupIntake::fetch_chain(const Assembly* whole, Duration timeout, bool is_behind, Time now) {
  // With two senders, the rollup of the one that it follows may be yet to come, but only if a switch brings any.
  const Time wait_ends = std::min(adopted_at_, multicast_at_) + kNextRollup;
  const bool has_waited = now >= wait_ends;
  const SavedVector* const target = target_of(whole);
  const Assembly* first = nullptr;
  Time next = kNever;
  for (Assembly& assembly : assemblies_) {
    if (assembly.only_whole || assembly.sealed == kNever) {
      continue;
    }
    is_behind = is_behind || (assembly.fit == Fit::kBehind && (has_waited || assembly.sender == followed_));
    // If nothing leads to it, its pages would only take the room that the whole one needs.
    const bool is_needless = first == nullptr && assembly.fit == Fit::kBehind && is_replaced(assembly.head, target);
    // A pull that rested would be taken for one that nobody answers, so it goes on or is ended.
    if ((!assembly.has_begun() && !has_waited && !is_fetched_at_once(assembly, now)) || is_needless ||
        is_superseded(assembly, has_waited, timeout, now)) {
      assembly.progressed = now;
      assembly.pull.reset();
      next = std::min(next, if_to_come(wait_ends, now));
      continue;
    }
    // Several senders' rollups lead to much the same place, so only those of the first are fetched while it answers.
    const bool is_led = first != nullptr && is_advancing(*first, timeout_of(*first, timeout), now);
    const bool is_next = is_led ? assembly.sender == first->sender : assembly.fit == Fit::kWithin;
    if (!assembly.head || assembly.has_begun() || is_next || leads_on(*assembly.head, target)) {
      const bool is_promising = assembly.head || (assembly.arrived > 0 && !is_behind);
      first = !is_led && is_next && is_promising ? &assembly : first;
      next = std::min(next, fetch(assembly, timeout, now));
    }
  }
  needs_whole_ = is_behind && first == nullptr;
  return next;
}

/// Its host is most likely full, and those of its peers too. Fetching one rollup after another would keep them so,
/// and take seconds. One multicast of a whole rollup serves all who are behind, however much each has missed.
void RollupIntake::skip_missed(Time now) {
  resumed_at_ = now - kStandstill > std::exchange(polled_at_, now) ? now : resumed_at_;
  if (now - resumed_at_ > kAfterStandstill || !totals_->takes_all() || context_->backlogged) {
    return;
  }
  for (auto next = assemblies_.begin(); next != assemblies_.end();) {
    const auto one = next++;
    const std::uint32_t pages = one->rollup.pages();
    const std::size_t lacking = one->head ? one->missing.size() : pages - std::min(one->arrived, pages);
    if (!one->only_whole && !one->was_given_up && one->sealed <= now && lacking > kMostFetchedAfterStandstill) {
      close(one);
    }
  }
}

void RollupIntake::give_up_stalled(Duration of_link, Time now) {
  for (Assembly& assembly : assemblies_) {
    const Duration timeout = timeout_of(assembly, of_link);
    // Its head is lost.
    if (assembly.arrived + assembly.rollup.head_pages() + kFewPages >= assembly.rollup.pages() &&
        !is_advancing(assembly, timeout, now)) {
      seal(assembly, now);
    }
    // A longer run is lost with it. The sender's word of it is slow to come, and may be lost too.
    if (assembly.was_multicast && !assembly.only_whole && 2 * assembly.arrived > assembly.rollup.pages() &&
        now - assembly.progressed > sums::kStalled + (2 * timeout)) {
      seal(assembly, now);
    }
  }
  // It is forgotten and not closed, so that its sender's next word starts another try.
  assemblies_.remove_if([&](const Assembly& assembly) {
    const bool is_asked = assembly.pull && assembly.pull->unanswered_since() != kNever;
    const Duration invested = std::min((assembly.progressed - assembly.opened) / 4, sums::kRollupOverdue);
    const Duration patience = is_asked || assembly.only_whole ? sums::kStalled + invested : 2 * sums::kRollupOverdue;
    const bool has_stalled = now - assembly.progressed > patience + (4 * timeout_of(assembly, of_link));
    wants_whole_since_ = has_stalled && assembly.only_whole ? kNever : wants_whole_since_;
    return has_stalled;
  });
}

Time RollupIntake::misses_head_at(Duration timeout, Time now) const {
  Time next = kNever;
  for (const Assembly& assembly : assemblies_) {
    if (assembly.sealed == kNever && 2 * (assembly.arrived + kFewPages) > assembly.rollup.pages()) {
      const Time quiet = assembly.progressed + (2 * timeout_of(assembly, timeout)) + kAtLeisure;
      next = std::min({next, if_to_come(quiet + sums::kLull, now), if_to_come(quiet + sums::kStalled, now)});
    }
  }
  return next;
}

Time RollupIntake::poll(Duration timeout, bool is_starved, Time now) {
  if (std::exchange(unsettled_, false)) {
    settle(now);
  }
  skip_missed(now);
  // The whole one gets the room that the others leave.
  Assembly* const coming = whole();
  Time next = fetch_chain(coming, timeout, is_starved || adopted_at_ == kLongAgo, now);
  if (coming != nullptr && coming->sealed != kNever) {
    next = std::min(next, fetch(*coming, timeout, now));
  }
  // The pages that seem to be missing may be waiting here.
  if (!context_->backlogged) {
    give_up_stalled(timeout, now);
  }
  wants_whole_since_ = needs_whole_ && whole() == nullptr ? std::min(wants_whole_since_, now) : kNever;
  return next;
}

bool RollupIntake::awaits_neighbours() const {
  return std::ranges::none_of(assemblies_, [](const Assembly& one) { return one.pull.has_value(); }) &&
         std::ranges::any_of(assemblies_, [](const Assembly& one) { return one.left_to_neighbours != kNever; });
}

bool RollupIntake::is_behind(Duration timeout, Time now) const {
  return needs_whole_ || std::ranges::any_of(assemblies_, [&](const Assembly& one) {
           return one.pull && now - timers::kBehind - (2 * timeout_of(one, timeout)) > one.sealed;
         });
}

void RollupIntake::serve(NodeId to, const PageRequest& request, Time now) {
  const auto open = std::ranges::find(assemblies_, request.rollup, [](const Assembly& one) { return one.rollup.id(); });
  if (Rollup* const rollup = open != assemblies_.end() ? &open->rollup : totals_->find(request.rollup)) {
    rollup->for_each(request, [&](std::uint32_t page) {
      if (!served_.spend(1, now)) {
        ++context_->metrics.dropped_rate_limited;
        return false;
      }
      context_->network.send(to, rollup->frame(page));
      ++context_->metrics.repairs_served;
      return true;
    });
  }
}

}  // namespace tallycast
