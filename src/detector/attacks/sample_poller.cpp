#include "detector/attacks/sample_poller.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallycast::service {
namespace {

using std::chrono::milliseconds;

/// How long a look waits for its answers.
constexpr Duration kPatience = milliseconds(30);
constexpr Duration kPatienceForKey = milliseconds(1);
constexpr Duration kLongestPast = std::chrono::seconds(45);
constexpr Duration kSliceOfPast = milliseconds(400);
/// The oldest slice that reaches out of a period is lost to its proof.
constexpr int kSlicesInPeriod = 8;
/// For all keys of a look, and for one. A thousand give each share to within a few hundredths.
constexpr std::size_t kSamplesInLook = 32'768;
constexpr std::size_t kSamplesForKey = 1024;
constexpr std::size_t kSharesInLook = 262'144;
constexpr std::size_t kLeastShares = 16;
constexpr std::size_t kSharesForKey = 1024;
/// The ingresses that an alert names send more of their samples.
constexpr std::size_t kLargestIngresses = 5;
/// In a look with more queries than this, only those are asked about a host on whose packets no ban rests.
constexpr std::size_t kFewQueries = 2048;

}  // namespace

void SamplePoller::Notes::take(const SampleReply& reply, const act::SampledTraffic& sampled,
                               const act::Inquiry& inquiry) {
  const auto is_victims = [&](const act::SampledTraffic::Share& share) {
    return share.address && inquiry.is_victim(*share.address);
  };
  const std::size_t of_victims = std::ranges::count_if(sampled.shares, is_victims);
  const std::size_t unlisted = std::ranges::count_if(sampled.shares, [](const auto& share) { return !share.address; });
  Ingress& known = ingresses_[reply.ingress];
  known = {reply.cursor, reply.heard_until.value_or(known.heard_until), of_victims,
           unlisted > 0 && of_victims + unlisted == sampled.shares.size() && known.shares_of_victims >= of_victims};
}

std::size_t SamplePoller::Notes::more_shares(std::uint16_t ingress) const {
  // The next answer may span more slices.
  const auto known = ingresses_.find(ingress);
  return known == ingresses_.end() ? 0 : 2 * known->second.shares_of_victims;
}

std::optional<SampleQuery> SamplePoller::Notes::about_past(SampleQuery query, const act::Inquiry& inquiry) const {
  if (!past_ || *past_ >= inquiry.heard_from() || !inquiry.wants_past()) {
    return std::nullopt;
  }
  query.cursor.reset();
  query.until = inquiry.heard_from();
  query.since = std::max(*past_, *query.until - kLongestPast);
  query.slice = kSliceOfPast;
  return query;
}

bool SamplePoller::Notes::is_crowded() const {
  return std::ranges::any_of(ingresses_, [](const auto& it) { return it.second.is_crowded; });
}

std::vector<SampleCall> SamplePoller::calls_for(std::span<const File> files) {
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
  for (const auto& [ticket, alert, inquiry, notes] : files) {
    notes->is_partial_ = alert->is_host() && !inquiry->terms().may_ban && files.size() * asked.size() > kFewQueries;
  }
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
      if (notes->is_partial_ && !is_large) {
        continue;
      }
      call.queries.push_back(
          {.ticket = ticket,
           .key = alert->key.value_or(Key{}),
           .cursor = known == notes->ingresses_.end() ? std::nullopt : std::optional(known->second.cursor),
           .since = inquiry->heard_from(),
           .slice = period / kSlicesInPeriod,
           .samples = for_key / (is_large ? std::min(asked.size(), kLargestIngresses) : asked.size()),
           .shares = shares + notes->more_shares(ingress.id),
           .sum = alert->is_sum() ? alert->rule : "",
           .target = alert->target()});
      if (const auto past = notes->about_past(call.queries.back(), *inquiry);
          past && 2 * files.size() <= kMostKeysInCall) {
        call.queries.push_back(*past);
      }
    }
  }
  std::erase_if(calls, [](const SampleCall& call) { return call.queries.empty(); });
  return calls;
}

void SamplePoller::look(std::span<const File> files, const Finder& find, const std::atomic<bool>& hurries) {
  std::vector<SampleCall> calls = calls_for(files);
  for (const File& file : files) {
    file.notes->past_ = file.inquiry->wants_past() ? std::nullopt : file.notes->past_;
  }
  for (SampleReply& reply :
       fetcher_.fetch(std::move(calls), kPatience + kPatienceForKey * std::ssize(files), hurries)) {
    for (auto& [ticket, sampled] : reply.by_ticket) {
      if (const std::optional<File> file = find(ticket)) {
        hand_over(reply, std::move(sampled), *file);
      }
    }
  }
}

void SamplePoller::hand_over(const SampleReply& reply, act::SampledTraffic sampled, const File& file) {
  if (sampled.is_past) {
    file.inquiry->hear_past(sampled);
    return;
  }
  double asked = 0;
  for (const detect::IngressShare& ingress : file.alert->ingresses) {
    asked += ingress.share;
  }
  // The packets then stand for the other ingresses' too. The sums, which a proof would rest on, do not.
  if (file.notes->is_partial_ && !file.inquiry->terms().may_ban && asked > 0) {
    for (ingest::Sample& sample : sampled.samples) {
      sample.packets = static_cast<std::uint64_t>(std::llround(static_cast<double>(sample.packets) / asked));
    }
  }
  file.notes->take(reply, sampled, *file.inquiry);
  file.inquiry->hear(sampled);
}

SamplePoller::Laggard SamplePoller::laggard(const Notes& notes, const detect::Alert& alert) const {
  Laggard furthest{.heard_until = Clock::now()};
  const auto consider = [&](std::uint16_t id) {
    const auto known = notes.ingresses_.find(id);
    const Time until = known == notes.ingresses_.end() ? Time{} : known->second.heard_until;
    if (until < furthest.heard_until && sources_.may_have_input(id)) {
      furthest = {{Role::kReplica, id}, until};
    }
  };
  std::ranges::for_each(alert.ingresses, consider, &detect::IngressShare::replica);
  if (!notes.is_partial_) {
    std::ranges::for_each(heard_, consider);
  }
  return furthest;
}

Time SamplePoller::heard_until(const Notes& notes, std::uint16_t ingress) const {
  const auto known = notes.ingresses_.find(ingress);
  const Time until = known == notes.ingresses_.end() ? Time{} : known->second.heard_until;
  return sources_.may_have_input(ingress) ? until : Time::max();
}

bool SamplePoller::lacks_most(const Notes& notes, const detect::Alert& alert) const {
  double share = 0;
  for (const detect::IngressShare& ingress : alert.ingresses) {
    share +=
        !notes.ingresses_.contains(ingress.replica) && sources_.may_have_input(ingress.replica) ? ingress.share : 0;
  }
  return share >= 0.5;
}

bool SamplePoller::awaits_packets(const Notes& notes, const detect::Alert& alert) const {
  const auto is_awaited = [&](std::uint16_t id) {
    const auto known = notes.ingresses_.find(id);
    return (known == notes.ingresses_.end() || known->second.heard_until < alert.last_over) &&
           sources_.may_have_input(id);
  };
  return std::ranges::any_of(alert.ingresses, is_awaited, &detect::IngressShare::replica);
}

}  // namespace tallycast::service
