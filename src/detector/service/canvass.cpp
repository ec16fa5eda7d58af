#include "detector/service/canvass.hpp"

#include <algorithm>
#include <utility>

#include "protocol/state/timers.hpp"

namespace tallycast::service {
namespace {

using std::chrono::milliseconds;

/// How long a look waits for its answers.
constexpr Duration kPatience = milliseconds(30);
constexpr Duration kPatienceForKey = milliseconds(1);
/// A first look reaches back at least this far before the alert.
constexpr Duration kLookBack = std::chrono::seconds(1);
/// The oldest slice that reaches out of a period is lost to its proof.
constexpr int kSlicesInPeriod = 8;
/// Counts are published at the end of their tick, and a publisher that is cut off is not called silent at once.
constexpr Duration kUnpublished = milliseconds(20) + timers::kSilent;
/// Longer than the time between two lists of rates.
constexpr Duration kWaitForMeters = std::chrono::seconds(2);
/// For all keys of a look, and for one. A thousand give each share to within a few hundredths.
constexpr std::size_t kSamplesInLook = 32'768;
constexpr std::size_t kSamplesForKey = 1024;
constexpr std::size_t kSharesInLook = 262'144;
constexpr std::size_t kLeastShares = 16;
constexpr std::size_t kSharesForKey = 1024;
/// The ingresses that an alert names send more of their samples.
constexpr std::size_t kLargestIngresses = 5;

}  // namespace

void Canvass::Notes::take(const SampleReply& reply, const act::Testimony& testimony, const act::Inquiry& inquiry) {
  const auto is_victims = [&](const act::Testimony::Share& share) {
    return share.address && inquiry.is_victim(*share.address);
  };
  const std::size_t of_victims = std::ranges::count_if(testimony.shares, is_victims);
  const std::size_t unlisted =
      std::ranges::count_if(testimony.shares, [](const auto& share) { return !share.address; });
  Ingress& known = ingresses_[reply.ingress];
  known = {reply.cursor, reply.heard_until.value_or(known.heard_until), of_victims,
           unlisted > 0 && of_victims + unlisted == testimony.shares.size() && known.shares_of_victims >= of_victims};
}

std::size_t Canvass::Notes::more_shares(std::uint16_t ingress) const {
  // The next answer may span more slices.
  const auto known = ingresses_.find(ingress);
  return known == ingresses_.end() ? 0 : 2 * known->second.shares_of_victims;
}

bool Canvass::Notes::is_crowded() const {
  return std::ranges::any_of(ingresses_, [](const auto& it) { return it.second.is_crowded; });
}

void Canvass::look(std::span<const File> files, const Finder& find) {
  read_totals(files);
  // All are asked: a replica may have been given an input since this one read the cluster file, and one whose updates
  // are not heard may have the flood. Those go last, since they are most likely dead.
  const Peers& peers = sources_.peers;
  std::vector<NodeName> asked = names_of(peers.roster->get()->cluster, Role::kReplica);
  heard_.clear();
  for (const NodeName ingress : peers.heard(asked)) {
    heard_.insert(ingress.id);
  }
  std::ranges::stable_partition(asked, [this](NodeName ingress) { return heard_.contains(ingress.id); });
  const std::size_t for_key = std::min(kSamplesInLook / files.size(), kSamplesForKey);
  const std::size_t shares =
      std::clamp(kSharesInLook / files.size() / std::max<std::size_t>(asked.size(), 1), kLeastShares, kSharesForKey);
  std::vector<SampleCall> calls;
  for (const NodeName ingress : asked) {
    if (fetcher_.is_busy(ingress.id)) {
      continue;
    }
    SampleCall& call = calls.emplace_back(SampleCall{ingress.id});
    for (const auto& [ticket, alert, inquiry, notes] : files) {
      const Duration period = inquiry->terms().allowance.period;
      const auto known = notes->ingresses_.find(ingress.id);
      const bool is_large = std::ranges::count(alert->ingresses, ingress.id, &detect::IngressShare::replica) != 0;
      call.queries.push_back(
          {.ticket = ticket,
           .key = alert->key.value_or(Key{}),
           .cursor = known == notes->ingresses_.end() ? std::nullopt : std::optional(known->second.cursor),
           .since = alert->started - std::max(period, kLookBack),
           .slice = period / kSlicesInPeriod,
           .samples = for_key / (is_large ? std::min(asked.size(), kLargestIngresses) : asked.size()),
           .shares = shares + notes->more_shares(ingress.id),
           .sum = alert->key ? "" : alert->rule});
    }
  }
  for (const SampleReply& reply : fetcher_.fetch(std::move(calls), kPatience + kPatienceForKey * std::ssize(files))) {
    for (const auto& [ticket, testimony] : reply.testimonies) {
      if (const std::optional<File> file = find(ticket)) {
        file->notes->take(reply, testimony, *file->inquiry);
        file->inquiry->hear(testimony);
      }
    }
  }
}

// Counts that a replica held back, or kept while it was silent, would look like a flood when they come.
void Canvass::read_totals(std::span<const File> files) {
  std::vector<Key> keys;
  std::vector<const File*> counted;
  for (const File& file : files) {
    if (file.inquiry->wants_counts()) {
      keys.push_back(*file.alert->key);
      counted.push_back(&file);
    }
  }
  std::optional<Reading> reading;
  try {
    reading = keys.empty() ? std::nullopt : sources_.read(keys);
  } catch (const Error&) {
    return;  // This replica does not subscribe to them.
  }
  if (!reading || !reading->freshness().age) {
    return;
  }
  const Freshness& freshness = reading->freshness();
  const Time now = Clock::now();
  const auto is_still_silent = [&](std::uint16_t id) {
    return std::ranges::count(freshness.silent_publishers, id) != 0;
  };
  // A backlog may take several looks to arrive.
  const bool has_returned = !std::ranges::all_of(std::exchange(silent_, freshness.silent_publishers), is_still_silent);
  backlog_until_ = has_returned || !freshness.holding_publishers.empty() ? now + timers::kSilent : backlog_until_;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const Counts counts = reading->even_if_stale()[i];
    std::optional<Notes::Total>& total = counted[i]->notes->total_;
    if (total && (counts.packets < total->counts.packets || counts.bytes < total->counts.bytes)) {
      continue;
    }
    std::vector<act::Span>& gains = counted[i]->notes->gains_;
    if (total && total->read >= backlog_until_) {
      gains.push_back({total->complete_until, now,
                       act::Load::exactly(static_cast<double>(counts.packets - total->counts.packets),
                                          8 * static_cast<double>(counts.bytes - total->counts.bytes))});
    }
    std::erase_if(gains, [now](const act::Span& gain) { return gain.end < now - kWaitForMeters; });
    // Only the meters know when counts passed. Until they have seen enough, a gain may be old counts.
    act::Inquiry& inquiry = *counted[i]->inquiry;
    if (std::chrono::duration<double>(counted[i]->alert->volume_s) >= inquiry.terms().allowance.period) {
      std::ranges::for_each(std::exchange(gains, {}), [&](const act::Span& gain) { inquiry.count(gain); });
    }
    total = {counts, now, reading->at() - *freshness.age - kUnpublished};
  }
}

Canvass::Laggard Canvass::laggard(const Notes& notes, const detect::Alert& alert) const {
  Laggard furthest{.heard_until = Clock::now()};
  const auto consider = [&](std::uint16_t id) {
    const auto known = notes.ingresses_.find(id);
    const Time until = known == notes.ingresses_.end() ? Time{} : known->second.heard_until;
    if (until < furthest.heard_until && sources_.may_have_input(id)) {
      furthest = {{Role::kReplica, id}, until};
    }
  };
  std::ranges::for_each(alert.ingresses, consider, &detect::IngressShare::replica);
  std::ranges::for_each(heard_, consider);
  return furthest;
}

bool Canvass::lacks_most(const Notes& notes, const detect::Alert& alert) const {
  double share = 0;
  for (const detect::IngressShare& ingress : alert.ingresses) {
    share +=
        !notes.ingresses_.contains(ingress.replica) && sources_.may_have_input(ingress.replica) ? ingress.share : 0;
  }
  return share >= 0.5;
}

}  // namespace tallycast::service
