#include "detector/inputs/router_counter.hpp"

#include <absl/hash/hash.h>
#include <fmt/format.h>

namespace tallycast::detector {
namespace {

constexpr std::size_t kTurns = 1U << 16U;

}  // namespace

void RouterCounter::declare(const Measuring& declared) {
  if (std::exchange(declared_, declared) != declared) {
    border_ = {};
    scale_ = {};
  }
}

std::uint64_t RouterCounter::half_of(const Packet& packet) {
  const std::uint64_t packets = packet.counts(1).packets;
  if (packets % 2 == 0) {
    return packets / 2;
  }
  turns_.resize(kTurns);
  const std::size_t place = absl::HashOf(packet.destination.high, packet.destination.low) % kTurns;
  turns_[place].flip();
  // Half of the places begin by rounding up, which is fair to destinations that are seen only once.
  return (packets / 2) + (turns_[place] == (place % 2 == 0) ? 1 : 0);
}

void RouterCounter::follow_rate(std::uint32_t rate, Time now) {
  if (rate >= sampling_ ||
      (sparsest_.overdue(now) && sparsest_.quiet_for(now) > 2 * declared_.timeout.value_or(Duration{}))) {
    sampling_ = rate;
    sparsest_.beat(now);
  }
}

DatagramTicket RouterCounter::checked(DatagramTicket ticket, const RouterCopies& copies, Time now) {
  if (copies.is_crowded(now)) {
    forgot_.note(now);
    ticket.proves = false;
  }
  return ticket;
}

bool RouterCounter::count(const Measurement& measured, const Dating& dating, const DatagramTicket& ticket, Time now,
                          TrafficTally& tally) {
  if (measured.packet.kind != Packet::Kind::kIp) {
    tally.count_at(ticket, dating, measured.packet, 1);
    return false;
  }
  const Border::Verdict verdict = border_.judge(measured.passage, declared_, now);
  if (verdict.share == Border::Share::kNone) {
    tally.counters().not_entering += is_own_ ? 1 : 0;
    return false;
  }
  if (ticket.ports) {
    const Passage& passage = measured.passage;
    ticket.ports->note(ticket.part, passage.input != 0 ? passage.input : passage.sampled_at, now);
  }
  const bool is_halved = verdict.share == Border::Share::kHalf;
  const auto count_piece = [&](const Packet& piece, std::uint32_t rate, bool is_sure) {
    follow_rate(rate, now);
    const Dating own = is_sure ? dating : Dating{};
    if (!is_halved || piece.kind != Packet::Kind::kIp) {
      tally.count_at(ticket, own, piece, rate, is_sure && verdict.proves);
    } else if (const std::uint64_t half = half_of(piece); half != 0) {
      tally.count_at(ticket, own, resized(piece, half), rate, is_sure && verdict.proves);
    }
  };
  const std::uint64_t in_doubt = scale_.split(measured, declared_, now, count_piece);
  if (in_doubt != 0 && is_own_ && tally.tracks(measured.packet.destination)) {
    tally.counters().left_out_packets += is_halved ? in_doubt / 2 : in_doubt;
  }
  return true;
}

void RouterCounter::add_troubles(const std::string& name, Time now, std::vector<InputTrouble>& troubles) const {
  const auto add = [&](std::string_view cause, std::string_view what, bool blinds = false) {
    troubles.push_back({cause, fmt::format("{} {}", name, what), blinds});
  };
  for (const auto& what : {border_.contradiction(declared_, now), scale_.contradiction(declared_, now)}) {
    if (what) {
      add(kMisdeclared, *what, border_.counts_nothing(declared_));
    }
  }
  if (const std::uint64_t factor = scale_.hidden_factor(); factor != 0 && declared_.sampling.most == 1) {
    add("", fmt::format("reports only multiples of {0} packets. If it samples and multiplies, harmless hosts can be "
                        "banned: write sampling = {0} and multiplied = true in its [[exporter]].",
                        factor));
  }
  if (forgot_.at(now)) {
    add("",
        "sends too much to tell whether its addresses bring the same samples, so those may count twice, and ban "
        "nobody. Have it sample less often, or give each address that brings its own an [[exporter]].");
  }
  if (scale_.is_unsure(now)) {
    add("ipfix_unsure_rate",
        "has just changed its sampling rate, or its options do not show which one some records have. The lowest that "
        "may hold counts. Have it state one rate for each sampler or domain.");
  } else if (scale_.samples_flows(now)) {
    add("ipfix_unsure_rate",
        "samples whole flows, so a flood of few flows may raise no alert. Have it sample packets.");
  }
}

}  // namespace tallycast::detector
