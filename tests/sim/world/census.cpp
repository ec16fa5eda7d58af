#include "sim/world/census.hpp"

namespace tallycast::sim {
namespace {

constexpr std::array kRequests{Kind::kRangeRequest, Kind::kRepairRequest, Kind::kVectorRequest, Kind::kSnapshotRequest,
                               Kind::kPageRequest};
constexpr std::array kAnswers{Kind::kRepair,       Kind::kGone,         Kind::kVectorPage,
                              Kind::kSnapshotPage, Kind::kSnapshotWait, Kind::kAnswered};
/// Traffic is random, and an update that is lost on its way to the switch must be sent again.
constexpr double kMargin = 1.25;
/// Timers that are out of step with the count can put this much more into it.
constexpr Duration kOutOfStep = 50ms;

bool is_among(const auto& kinds, Kind kind) { return std::ranges::count(kinds, kind) > 0; }

/// A rollup's page that passes no switch has been asked for.
bool is_answer(const Packet& packet) {
  const Kind kind = packet.kind();
  return is_among(kAnswers, kind) || (kind == Kind::kRollup && !is_fabric(packet.from) && !is_fabric(packet.to));
}

}  // namespace

double Census::Sent::unpaced() const {
  double requests = 0;
  double others = 0;
  for (const auto& [kind, count] : by_kind) {
    (is_among(kRequests, kind) ? requests : others) += count;
  }
  return others + std::max(0.0, requests - answers_received);
}

double Census::Sent::repeats() const {
  const auto found = by_kind.find(Kind::kRatesAgain);
  return found != by_kind.end() ? found->second : 0;
}

void Census::on_sent(const Packet& packet) {
  // An answer is counted against the node that asked for it.
  if (since_ != kNever && !is_fabric(packet.from) && !is_answer(packet) && packet.kind() != Kind::kReply) {
    ++sent_[packet.from].by_kind[packet.kind()];
  }
}

void Census::on_delivered(const Packet& packet) {
  if (since_ != kNever && !is_fabric(packet.to) && is_answer(packet)) {
    ++sent_[packet.to].answers_received;
  }
}

void Census::begin(Time now) {
  sent_.clear();
  floods_ = 0;
  since_ = now;
}

void Census::take_as_healthy(Time now) {
  for (const auto& [node, sent] : sent_) {
    double& most = healthy_per_s_[role_of(node)];
    most = std::max(most, (sent.unpaced() - sent.repeats()) / bench::to_seconds(now - since_));
    double& repeats = repeats_per_flood_[role_of(node)];
    repeats = std::max(repeats, sent.repeats() / std::max(floods_, 1.0));
  }
}

void Census::require_no_more(std::string_view trouble, Time now) const {
  for (const auto& [node, sent] : sent_) {
    const double healthy = healthy_per_s_.at(role_of(node));
    const double repeats = repeats_per_flood_.at(role_of(node)) * floods_;
    if (sent.unpaced() <= kMargin * ((healthy * bench::to_seconds(now - since_ + kOutOfStep)) + repeats)) {
      continue;
    }
    const double seconds = bench::to_seconds(now - since_);
    std::string kinds;
    for (const auto& [kind, count] : sent.by_kind) {
      kinds += fmt::format(" {}:{:.0f}", raw(kind), count / seconds);
    }
    throw Violation("bounds", "{} sends {:.0f} datagrams a second during {}, and {:.0f} in health. By kind:{}",
                    name_of(node), sent.unpaced() / seconds, trouble, healthy + (repeats / seconds), kinds);
  }
}

}  // namespace tallycast::sim
