#include "detector/inputs/tally.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tallycast::detector {
namespace {

/// Counts with no time are in no rate. Until an add has carried that mark, the replica wakes to date them.
Adder& untimed(Adder& adder) {
  adder.mark(Time{}, Time{});
  std::ignore = adder.add(Key{}, {});
  return adder;
}

}  // namespace

std::vector<Metric> TrafficCounters::metrics() const {
  return {
      {"traffic_matched", "Frames, samples and flow records that were counted for a prefix.", true, matched},
      {"traffic_matched_bytes", "IP bytes that were counted for a prefix, scaled by the sampling rate.", true,
       matched_sum.bytes},
      {"traffic_matched_packets", "Packets that were counted for a prefix, scaled by the sampling rate.", true,
       matched_sum.packets},
      {"traffic_unmatched", "Frames, samples and flow records whose destination is in no tracked prefix.", true,
       unmatched},
      {"traffic_unmatched_bytes", "IP bytes to no tracked prefix, scaled by the sampling rate.", true, unmatched_bytes},
      {"traffic_not_ip", "Frames, samples and flow records that carry no IP.", true, not_ip},
      {"traffic_malformed", "Frames, samples, flow records and datagrams that could not be read.", true, malformed},
      {"traffic_dropped", "Frames and datagrams that the kernel or the interface lost.", true, dropped},
      {"traffic_skipped", "Frames and datagrams from before the replica started.", true, skipped},
      {"traffic_refused", "Datagrams from a router that is not declared.", true, refused},
      {"traffic_not_entering", "Samples and flow records that are not of arrivals at a border port.", true,
       not_entering},
      {"traffic_unplaced_packets", "Packets that were left out at the start, as they may be of prefixes added since.",
       true, unplaced_packets},
      {"traffic_overstated", "Packets whose IP header states more bytes than their frame had.", true, overstated},
      {"sflow_duplicates", "sFlow datagrams with samples that had been counted already.", true, duplicates},
      {"sflow_left_to_owner", "Samples and flow records of exporters that another replica owned.", true, left_to_owner},
      {"sflow_missed", "sFlow datagrams whose sequence numbers were skipped.", true, missed},
      {"traffic_left_out_packets", "Packets in samples and flow records that no replica is known to have counted.",
       true, left_out_packets},
      {"sflow_exporter_drops", "Samples that sFlow exporters say they dropped.", true, exporter_drops},
      {"ipfix_duplicates", "IPFIX and NetFlow datagrams that had been counted already.", true, flow_duplicates},
      {"ipfix_missed", "Sequence numbers that IPFIX and NetFlow exporters skipped.", true, flows_missed},
      {"ipfix_without_template", "Sets of flow records that were given up for lack of a template.", true,
       without_template},
      {"ipfix_without_rate", "Flow records that were given up for lack of a sampling rate.", true, without_rate},
  };
}

TrafficTally::TrafficTally(Matcher matcher, Adder& traffic,
                           std::function<void(std::uint32_t, std::uint32_t)> note_sampled)
    : matcher_(std::move(matcher)), traffic_(&traffic), note_sampled_(std::move(note_sampled)) {}

void TrafficTally::spare_in(Adder& adder) { spared_ = &untimed(adder); }

void TrafficTally::sample_in(Adder& adder) { sampled_ = &untimed(adder); }

void TrafficTally::signal_in(Adder& adder) { signals_ = &untimed(adder); }

void TrafficTally::redate(const Dating& dating, Adder* adder, bool is_estimate) {
  flush();
  is_estimate_ = is_estimate;
  dating_ = dating;
  adder_ = adder;
  adder_->mark(dating.from, dating.to);
  if (adder == traffic_) {
    sampled_->mark(dating.from, dating.to);
  }
  sampler_.backdate(dating.from, dating.to);
}

void TrafficTally::count(const Packet& packet, std::uint32_t rate, bool proves) {
  if (packet.kind != Packet::Kind::kIp) [[unlikely]] {
    ++(packet.kind == Packet::Kind::kNotIp ? counters_.not_ip : counters_.malformed);
    return;
  }
  Batch& batch = batches_[raw(packet.destination.family)];
  batch.addresses[batch.size] = packet.destination;
  batch.counts[batch.size] = packet.counts(rate);
  batch.rates[batch.size] = rate;
  Sample* const sample = batch.samples[batch.size] = sampler_.offer(packet, proves ? rate : 0);
  // The totals then have more than the evidence, which must not pass for counts that came with no packets.
  if (sample != nullptr && !proves) {
    sample->since = {};
  }
  counters_.overstated += packet.stated_bytes > packet.ip_bytes ? 1 : 0;
  counters_.claimed += packet.claimed_bytes != 0 ? 1 : 0;
  counters_.hearsay += packet.is_hearsay ? 1 : 0;
  if (targets_) {
    batch.noted[batch.size] = targets_->note(packet, rate, proves);
  }
  if (++batch.size == Matcher::kBatch) {
    flush(batch);
  }
}

void TrafficTally::estimate(const Dating& dating, const Packet& packet, std::uint32_t rate) {
  if (signals_ != nullptr && packet.kind == Packet::Kind::kIp) {
    date(dating, signals_, true);
    count(packet, rate, false);
  }
}

void TrafficTally::count_at(const DatagramTicket& ticket, const Dating& dating, const Packet& packet,
                            std::uint32_t rate, bool proves) {
  const std::optional<Fate> fate = ticket.present_fate();
  const bool is_counted = fate == Fate::kCounted;
  const bool signals = ticket.signals && (is_counted || !fate);
  const bool is_timed = signals && ticket.is_timed;
  if (is_counted || signals) {
    date(is_timed ? dating : Dating{}, is_counted ? traffic_ : signals_);
    count(packet, rate, proves && ticket.proves && is_timed);
  }
  if (is_counted || packet.kind != Packet::Kind::kIp) {
    return;
  }
  const Key key = key_of(packet.destination);
  const KeptCount kept{.key = early_ && !fate ? early_->stand_in(packet.destination, key).value_or(key) : key,
                       .is_signalled = signals,
                       .counts = packet.counts(rate)};
  fate ? settle(*fate, kept) : ticket.kept->self().add(kept);
}

void TrafficTally::take_decided() {
  counters_.without_template += std::exchange(gates_.lost_sets, 0);
  for (const auto& [fate, counts] : gates_.take_decided()) {
    for (const KeptCount& count : counts) {
      settle(fate, count);
    }
  }
}

void TrafficTally::settle(Fate fate, const KeptCount& count) {
  const std::optional<Address> address = count.key == kNoKey ? std::nullopt : address_of(count.key);
  const bool is_tracked = (address ? key_of(*address) : count.key) != kNoKey;
  if (fate != Fate::kCounted) {
    counters_.left_to_owner += fate == Fate::kOthers ? count.samples : 0;
    counters_.left_out_packets += fate == Fate::kLeftOut && is_tracked ? count.counts.packets : 0;
    return;
  }
  if (address) {
    add_untimed(*address, count.counts);
  } else {
    date({});
    // It refuses only kNoKey.
    std::ignore = traffic_->add(count.key, count.counts);
  }
  if (!count.is_signalled && is_tracked) {
    counters_.matched += count.samples;
    counters_.matched_sum += count.counts;
  } else if (!count.is_signalled) {
    counters_.unmatched += count.samples;
    counters_.unmatched_bytes += count.counts.bytes;
  }
}

void TrafficTally::add_untimed(const Address& address, Counts counts) {
  const Key key = key_of(address);
  date({});
  std::ignore = traffic_->add(key, counts);
  if (early_) {
    early_->note(address, key, counts);
  }
}

std::optional<Address> TrafficTally::address_of(Key key) const {
  return early_ ? early_->address_of(key) : std::nullopt;
}

void TrafficTally::flush() {
  for (Batch& batch : batches_) {
    flush(batch);
  }
  if (targets_) {
    targets_->flush();
  }
}

void TrafficTally::flush(Batch& batch) {
  const std::size_t size = std::exchange(batch.size, 0);
  std::array<Key, Matcher::kBatch> keys;
  matcher_.match(std::span(batch.addresses).first(size), keys);
  for (std::size_t i = 0; i < size; ++i) {
    const bool is_spared = keys[i] != Matcher::plain(keys[i]);
    keys[i] = Matcher::plain(keys[i]);
    if (batch.samples[i] != nullptr) {
      batch.samples[i]->key = is_spared ? kNoKey : keys[i];
    }
    if (batch.rates[i] > 1 && keys[i] != kNoKey && !is_spared && note_sampled_) {
      note_sampled_(batch.rates[i], static_cast<std::uint32_t>(batch.counts[i].bytes / batch.counts[i].packets));
    }
    if (early_ && adder_ == traffic_) [[unlikely]] {
      early_->note(batch.addresses[i], keys[i], batch.counts[i]);
    }
    if (targets_ && keys[i] != kNoKey && !is_spared && dating_) {
      targets_->count(batch.addresses[i], keys[i], batch.noted[i], batch.counts[i], {dating_->from, dating_->to});
    }
    // The adder refuses kNoKey.
    const bool is_matched = (is_spared && adder_ != traffic_) ||
                            (is_spared ? spared_ : adder_for(batch.rates[i]))->add(keys[i], batch.counts[i]);
    if (is_estimate_) [[unlikely]] {
      continue;
    }
    if (is_matched) {
      ++counters_.matched;
      counters_.matched_sum += batch.counts[i];
    } else {
      ++counters_.unmatched;
      counters_.unmatched_bytes += batch.counts[i].bytes;
    }
  }
}

Matcher TrafficTally::replace(Matcher matcher) {
  flush();
  std::swap(matcher_, matcher);
  for (const auto& [address, key, counts] : early_ ? early_->take() : std::vector<EarlyTraffic::Destination>()) {
    add_untimed(address, counts);
  }
  return matcher;
}

void TrafficTally::follow(const PrefixTable& table) {
  flush();
  if (!table.is_confirmed()) {
    (early_ ? *early_ : early_.emplace(table)).follow(table);
  } else if (early_) {
    gates_.move_keys([this](Key kept_as) {
      const std::optional<Address> address = address_of(kept_as);
      const Key key = address ? key_of(*address) : kept_as;
      return key == kNoKey ? std::nullopt : std::optional(key);
    });
    early_.reset();
  }
}

std::vector<Entry> TrafficTally::early_counts(const PrefixTable& next) {
  flush();
  std::vector<Entry> counts = early_ ? early_->held() : std::vector<Entry>();
  for (const Entry& lost : early_ ? early_->give_up(next) : std::vector<Entry>()) {
    counters_.unplaced_packets += lost.counts.packets;
    if (lost.key != kNoKey) {
      counts.push_back(lost);
    }
  }
  return counts;
}

void TrafficTally::move_aside(const std::function<std::optional<Key>(Key)>& move) {
  gates_.move_keys([&](Key key) { return address_of(key) ? key : move(key); });
}

}  // namespace tallycast::detector
