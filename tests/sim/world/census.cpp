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

double Census::Sent::rises() const {
  double rises = 0;
  for (const auto& [kind, count] : by_kind) {
    rises += kind == Kind::kRates || kind == Kind::kRatesAgain ? count : 0;
  }
  return rises;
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
    most = std::max(most, sent.unpaced() / bench::to_seconds(now - since_));
    rises_per_flood_ = std::max(rises_per_flood_, sent.rises() / std::max(floods_, 1.0));
  }
  healthy_floods_per_s_ = floods_ / bench::to_seconds(now - since_);
}

void Census::require_no_more(std::string_view trouble, Time now) const {
  const double seconds = bench::to_seconds(now - since_);
  // Floods are drawn at random, and a healthy cluster would have reported these too.
  const double more_floods_per_s = std::max((floods_ / seconds) - healthy_floods_per_s_, 0.0);
  for (const auto& [node, sent] : sent_) {
    const Role role = role_of(node);
    const double healthy =
        healthy_per_s_.at(role) + (role == Role::kAggregator ? rises_per_flood_ * more_floods_per_s : 0);
    if (sent.unpaced() <= kMargin * healthy * bench::to_seconds(now - since_ + kOutOfStep)) {
      continue;
    }
    std::string kinds;
    for (const auto& [kind, count] : sent.by_kind) {
      kinds += fmt::format(" {}:{:.0f}", raw(kind), count / seconds);
    }
    throw Violation("bounds", "{} sends {:.0f} datagrams a second during {}, and {:.0f} in health. By kind:{}",
                    name_of(node), sent.unpaced() / seconds, trouble, healthy, kinds);
  }
}

}  // namespace tallycast::sim
