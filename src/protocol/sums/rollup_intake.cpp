#include "protocol/sums/rollup_intake.hpp"

#include <algorithm>
#include <numeric>

#include "protocol/sums/timing.hpp"

namespace tallycast {
namespace {

using Fit = SavedVector::Fit;

/// Enough to bridge a whole rollup that takes seconds.
constexpr std::size_t kMostAssemblies = 12;
constexpr std::size_t kClosedKept = 64;
constexpr std::uint32_t kLeastWindow = 64;
constexpr std::uint32_t kMostWindow = 512;
constexpr double kPagesServedPerSecond = 50'000;

/// A key takes at most 21 bytes, and a head has at most 65,535 pages.
std::size_t most_pages(const Segments& segments) { return (segments.keys() / 16) + segments.all().size() + UINT16_MAX; }

}  // namespace

RollupIntake::RollupIntake(Context& context, const Segments& segments, RolledTotals& totals, OnAdopted on_adopted)
    : context_(&context),
      segments_(&segments),
      totals_(&totals),
      on_adopted_(std::move(on_adopted)),
      served_(kPagesServedPerSecond, 2 * kMostWindow) {
  const std::vector<NodeSpec>& replicas = context.cluster.replicas;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index].takes == Takes::kSums && replicas[index].serves_peers && !replicas[index].retired &&
        index != index_of(context.self)) {
      peers_.push_back(node_id(Role::kReplica, index));
    }
  }
}

RollupIntake::Assembly* RollupIntake::open(NodeId sender, const SentRollup& shape, bool only_whole, Time now) {
  const auto found = std::ranges::find(assemblies_, shape.id, [](const Assembly& one) { return one.rollup.id(); });
  if (found != assemblies_.end()) {
    return &*found;
  }
  if (std::ranges::find(closed_, shape.id) != closed_.end() || (only_whole && !needs_whole_) || shape.head_pages == 0 ||
      shape.head_pages > shape.pages || shape.pages > most_pages(*segments_)) {
    return nullptr;
  }
  if (assemblies_.size() == kMostAssemblies) {
    const auto plain = std::ranges::find(assemblies_, false, &Assembly::only_whole);
    close(plain == assemblies_.end() ? assemblies_.begin() : plain);
  }
  Assembly& assembly = assemblies_.emplace_back(Assembly{
      Rollup(totals_->pool(), shape.id, shape.pages, shape.head_pages), sender, only_whole, /*progressed=*/now});
  assembly.missing.resize(shape.head_pages);
  std::iota(assembly.missing.begin(), assembly.missing.end(), 0U);
  return &assembly;
}

void RollupIntake::close(std::list<Assembly>::iterator assembly) {
  closed_.push_back(assembly->rollup.id());
  if (closed_.size() > kClosedKept) {
    closed_.pop_front();
  }
  assemblies_.erase(assembly);
}

void RollupIntake::on_page(NodeId from, const Frame& frame, Time now) {
  context_->with<RollupPage>(frame, [&](const RollupPage& page) {
    const bool only_whole = frame.topic() >= rollup_topic(true, 0);
    Assembly* const assembly = open(frame.sender(), {page.rollup, page.pages, page.head_pages}, only_whole, now);
    if (assembly == nullptr || page.index >= assembly->rollup.pages() || assembly->rollup.has(page.index) ||
        frame.bytes().size() > kMaxDatagram) {
      ++context_->metrics.dropped_duplicate;
      return;
    }
    assembly->rollup.keep(page.index, frame.bytes());
    if (assembly->arrived++ == 0 && only_whole && !assembly->sealed) {
      // A replica that joins late does better to wait for the next multicast than to fetch most of this one alone.
      assembly->worth_fetching =
          !totals_->takes_all() ||
          page.index <= page.head_pages + std::max<std::size_t>(page.pages / 4, kLeastWindow / 2);
    }
    if (is_fabric(from)) {
      multicast_at_ = now;
      const bool is_short = page.pages <= 2U * page.head_pages || !totals_->takes_all();
      assembly->was_multicast = is_short || 2 * assembly->arrived > page.pages;
    }
    assembly->progressed = now;
    assembly->sealed = assembly->sealed || page.index < page.head_pages;
    unsettled_ = unsettled_ || assembly->sealed;
    if (assembly->asked > 0 && assembly->arrived - assembly->arrived_before >= assembly->asked) {
      assembly->due = now;
    }
  });
}

void RollupIntake::on_announced(NodeId sender, const SentRollup& sent, bool only_whole, Time now) {
  Assembly* const assembly = sent.id == 0 ? nullptr : open(sender, sent, only_whole, now);
  if (assembly != nullptr && !std::exchange(assembly->sealed, true)) {
    // The word may have overtaken the last pages.
    assembly->due = now + sums::kBurstInterval;
    assembly->progressed = now;
    unsettled_ = true;
  }
}

bool RollupIntake::read_head(Assembly& assembly) {
  assembly.head = assembly.rollup.read_head();
  if (!assembly.head || assembly.head->pages.size() != segments_->all().size()) {
    return false;
  }
  std::uint32_t page = assembly.rollup.head_pages();
  for (std::size_t segment = 0; segment < assembly.head->pages.size(); ++segment) {
    for (const std::uint32_t end = page + assembly.head->pages[segment]; page < end; ++page) {
      if (totals_->takes(segment) && !assembly.rollup.has(page)) {
        assembly.missing.push_back(page);
      }
    }
  }
  // Replicas that fetch the same rollup start at different places, and so can serve each other.
  if (assembly.missing.size() > kLeastWindow) {
    const auto start = static_cast<std::ptrdiff_t>(context_->random() % assembly.missing.size());
    std::ranges::rotate(assembly.missing, assembly.missing.begin() + start);
  }
  assembly.fit = totals_->vector().fit(*assembly.head);
  return page == assembly.rollup.pages();
}

void RollupIntake::settle(Time now) {
  for (auto next = assemblies_.begin(); next != assemblies_.end();) {
    const auto assembly = next++;
    std::erase_if(assembly->missing, [&](std::uint32_t page) { return assembly->rollup.has(page); });
    const bool is_useless = (!assembly->head && assembly->missing.empty() && !read_head(*assembly)) ||
                            assembly->fit == Fit::kBeyond || (assembly->sealed && !assembly->worth_fetching);
    if (is_useless) {
      close(assembly);
    } else if (assembly->missing.empty() && assembly->fit == Fit::kWithin) {
      const RollupHead head = std::move(*assembly->head);
      const NodeId sender = assembly->sender;
      totals_->adopt(std::move(assembly->rollup), head);
      close(assembly);
      adopted_at_ = now;
      followed_ = sender;
      ++(head.whole ? context_->metrics.snapshots_installed : context_->metrics.rollups_adopted);
      on_adopted_(sender, head, now);
      for (Assembly& other : assemblies_) {
        other.fit = other.head ? totals_->vector().fit(*other.head) : other.fit;
        other.progressed = now;
      }
      // What has only been heard of is most likely older. If it is not, its sender will name it again.
      assemblies_.remove_if([](const Assembly& other) { return other.arrived == 0; });
      next = assemblies_.begin();
    }
  }
}

void RollupIntake::ask(Assembly& assembly, Duration timeout, Time now) {
  const std::uint32_t brought = assembly.arrived - std::exchange(assembly.arrived_before, assembly.arrived);
  const bool went_well = assembly.asked > 0 && 2 * brought >= assembly.asked;
  assembly.failures = assembly.asked == 0 || brought > 0 ? 0 : assembly.failures + 1;
  assembly.window = std::clamp(went_well ? 2 * assembly.window : assembly.window / 2, kLeastWindow, kMostWindow);
  const bool was_peer = role_of(assembly.source) == Role::kReplica;
  if (peers_.empty() || (was_peer && !went_well)) {
    assembly.source = assembly.sender;
  } else if (!was_peer) {
    assembly.source = peers_[context_->random() % peers_.size()];
  }
  PageRequest request{.rollup = assembly.rollup.id()};
  assembly.asked = 0;
  for (const std::uint32_t page : assembly.missing) {
    const bool follows = !request.runs.empty() && request.runs.back().first + request.runs.back().count == page;
    if (assembly.asked == assembly.window || (!follows && request.runs.size() == PageRequest::kMaxRuns)) {
      break;
    }
    if (!follows) {
      request.runs.push_back({page, 0});
    }
    ++request.runs.back().count;
    ++assembly.asked;
  }
  context_->send(assembly.source, request);
  ++context_->metrics.repair_requests_sent;
  assembly.due = now + (timeout * (1 + (assembly.failures / 4)));
}

void RollupIntake::seal_if_head_is_lost(Assembly& assembly, Duration timeout, Time now) {
  if (!assembly.sealed && assembly.arrived + assembly.rollup.head_pages() + kLeastWindow >= assembly.rollup.pages() &&
      now - assembly.progressed > sums::kLull + (2 * timeout)) {
    assembly.sealed = true;
    assembly.progressed = now;
  }
}

bool RollupIntake::may_fetch(const Assembly& assembly, bool has_waited, Time now) const {
  // After a fork, every replica on one branch would fetch the other's last rollup. The next multicast serves both.
  if (assembly.head && assembly.sender != followed_ && !has_waited) {
    return false;
  }
  return assembly.was_multicast || now - multicast_at_ > sums::kRollupInterval + sums::kStalled;
}

Time RollupIntake::poll(Duration timeout, Time now) {
  if (std::exchange(unsettled_, false)) {
    settle(now);
  }
  Time next = kNever;
  bool can_advance = false;
  // With two senders, the rollup of the one that it follows may be yet to come, but only if a switch brings any.
  const bool has_waited = now - std::min(adopted_at_, multicast_at_) > sums::kRollupInterval + sums::kStalled;
  bool is_behind = adopted_at_ == kLongAgo;
  for (auto following = assemblies_.begin(); following != assemblies_.end();) {
    const auto assembly = following++;
    const bool is_wanted = assembly->only_whole || may_fetch(*assembly, has_waited, now);
    if (!is_wanted && assembly->sealed) {
      assembly->progressed = now;
    }
    seal_if_head_is_lost(*assembly, timeout, now);
    const bool is_repairing = is_wanted && assembly->sealed && assembly->fit == Fit::kWithin;
    const Duration patience = is_repairing || assembly->only_whole ? sums::kStalled : 2 * sums::kRollupOverdue;
    // It is forgotten and not closed, so that its sender's next word starts another try.
    if (now - assembly->progressed > patience + (4 * timeout)) {
      assemblies_.erase(assembly);
      continue;
    }
    is_behind = is_behind || (assembly->fit == Fit::kBehind && (has_waited || assembly->sender == followed_));
    can_advance = can_advance || (is_repairing && assembly->head && !assembly->only_whole);
    // Several senders' rollups lead to much the same place, so only the oldest is fetched.
    if (is_repairing && (next == kNever || !assembly->head)) {
      // The timeout is long while the node is backlogged. A wait that began then must not outlast its patience.
      assembly->due =
          std::min(assembly->due, now + std::max(timeout * (1 + (assembly->failures / 4)), sums::kBurstInterval));
      if (now >= assembly->due) {
        ask(*assembly, timeout, now);
      }
      next = std::min(next, assembly->due);
    }
  }
  needs_whole_ = is_behind && !can_advance;
  return next;
}

bool RollupIntake::is_getting_whole() const {
  return std::ranges::any_of(assemblies_, [](const Assembly& one) { return one.only_whole && one.worth_fetching; });
}

void RollupIntake::serve(NodeId to, const PageRequest& request, Time now) {
  const auto open = std::ranges::find(assemblies_, request.rollup, [](const Assembly& one) { return one.rollup.id(); });
  if (const Rollup* const rollup = open != assemblies_.end() ? &open->rollup : totals_->find(request.rollup)) {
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
