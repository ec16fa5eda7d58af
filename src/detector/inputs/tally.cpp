#include "detector/inputs/tally.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::ingest {
namespace {

/// Counts with no time are in no rate. Until an add has carried that mark, the replica wakes to date them.
Adder& untimed(Adder& adder) {
  adder.mark(Time{}, Time{});
  adder.add(Key{}, {});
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
      {"traffic_refused", "Datagrams from an address that is not a listed exporter.", true, refused},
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

Tally::Tally(Matcher matcher, Adder& traffic, std::function<void(std::uint32_t, std::uint32_t)> note_sampled)
    : matcher_(std::move(matcher)), traffic_(&traffic), note_sampled_(std::move(note_sampled)) {}

void Tally::spare_in(Adder& adder) { spared_ = &untimed(adder); }

void Tally::signal_in(Adder& adder) {
  signals_ = &untimed(adder);
  gates_.need_grants = true;
}

void Tally::redate(const Dating& dating, Adder* adder) {
  flush();
  dating_ = dating;
  adder_ = adder;
  adder_->mark(dating.from, dating.to);
  sampler_.backdate(dating.from, dating.to);
}

void Tally::count(const Packet& packet, std::uint32_t rate, Worth worth) {
  if (packet.kind != Packet::Kind::kIp) [[unlikely]] {
    ++(packet.kind == Packet::Kind::kNotIp ? counters_.not_ip : counters_.malformed);
    return;
  }
  Batch& batch = batches_[raw(packet.destination.family)];
  batch.addresses[batch.size] = packet.destination;
  batch.counts[batch.size] = worth.counts ? packet.counts(rate) : Counts{};
  batch.rates[batch.size] = rate;
  Sample* const sample = batch.samples[batch.size] = sampler_.offer(packet, worth.proves ? rate : 0);
  // The totals then have more than the evidence, which must not pass for counts that came with no packets.
  if (sample != nullptr && worth.counts && !worth.proves) {
    sample->since = {};
  }
  counters_.overstated += worth.counts && packet.stated_bytes > packet.ip_bytes ? 1 : 0;
  counters_.claimed += packet.claimed_bytes != 0 ? 1 : 0;
  counters_.hearsay += packet.is_hearsay ? 1 : 0;
  if (targets_) {
    batch.noted[batch.size] = targets_->note(packet, rate, worth.proves);
  }
  if (++batch.size == Matcher::kBatch) {
    flush(batch);
  }
}

void Tally::count_at(ExporterGate& gate, const Dating& dating, const Packet& packet, std::uint32_t rate, Worth worth) {
  if (gate.signals()) {
    date(dating, gate.passes() ? traffic_ : signals_);
    count(packet, rate, {worth.counts, worth.proves && !gate.heard().is_unsure});
  }
  if (!gate.passes() && worth.counts) {
    set_aside(packet, rate, gate);
  }
}

void Tally::set_aside(const Packet& packet, std::uint32_t rate, ExporterGate& gate) {
  const bool is_ip = packet.kind == Packet::Kind::kIp;
  const Key key = is_ip ? key_of(packet.destination) : kNoKey;
  const Key kept_as = is_ip && early_ ? early_->stand_in(packet.destination, key).value_or(key) : key;
  const Counts counts = packet.counts(rate);
  if (kept_as != kNoKey) {
    gate.backlog().keep(kept_as, counts);
  }
  if (gate.signals()) {
    return;
  }
  if (gate.state() != ExporterGate::State::kWaiting) {
    ++counters_.left_to_owner;
  } else if (kept_as == kNoKey) {
    count(packet, rate);
  } else if (key == kNoKey) {
    ++counters_.unmatched;
    counters_.unmatched_bytes += counts.bytes;
  } else {
    ++counters_.matched;
    counters_.matched_sum += counts;
  }
}

void Tally::take_outcome(ExporterGate& gate) {
  const auto [due, left_out] = gate.take_outcome();
  for (const auto& [key, some] : left_out) {
    counters_.left_out_packets += some.packets;
  }
  for (const auto& [key, some] : due) {
    if (const std::optional<Address> address = address_of(key)) {
      add_untimed(*address, some);
    } else {
      date({});
      traffic_->add(key, some);
    }
  }
}

void Tally::add_untimed(const Address& address, Counts counts) {
  const Key key = key_of(address);
  date({});
  traffic_->add(key, counts);
  if (early_) {
    early_->note(address, key, counts);
  }
}

std::optional<Address> Tally::address_of(Key key) const { return early_ ? early_->address_of(key) : std::nullopt; }

void Tally::flush() {
  for (Batch& batch : batches_) {
    flush(batch);
  }
  if (targets_) {
    targets_->flush();
  }
}

void Tally::flush(Batch& batch) {
  const std::size_t size = std::exchange(batch.size, 0);
  std::array<Key, Matcher::kBatch> keys;
  matcher_.match(std::span(batch.addresses).first(size), keys);
  for (std::size_t i = 0; i < size; ++i) {
    const bool is_spared = keys[i] != Matcher::plain(keys[i]);
    keys[i] = Matcher::plain(keys[i]);
    if (batch.samples[i] != nullptr) {
      batch.samples[i]->key = is_spared ? kNoKey : keys[i];
    }
    if (batch.counts[i].packets == 0) {
      continue;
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
    if ((is_spared && adder_ != traffic_) || (is_spared ? spared_ : adder_)->add(keys[i], batch.counts[i])) {
      ++counters_.matched;
      counters_.matched_sum += batch.counts[i];
    } else {
      ++counters_.unmatched;
      counters_.unmatched_bytes += batch.counts[i].bytes;
    }
  }
}

Matcher Tally::replace(Matcher matcher) {
  flush();
  std::swap(matcher_, matcher);
  for (const auto& [address, key, counts] : early_ ? early_->take() : std::vector<EarlyTraffic::Destination>()) {
    add_untimed(address, counts);
  }
  return matcher;
}

void Tally::follow(const PrefixTable& table) {
  flush();
  if (!table.is_confirmed()) {
    (early_ ? *early_ : early_.emplace(table)).follow(table);
  } else if (early_) {
    for (auto& [name, gate] : gates_) {
      gate.backlog().move_keys([this](Key kept_as) {
        const std::optional<Address> address = address_of(kept_as);
        const Key key = address ? key_of(*address) : kept_as;
        return key == kNoKey ? std::nullopt : std::optional(key);
      });
    }
    early_.reset();
  }
}

std::vector<Entry> Tally::early_counts(const PrefixTable& next) {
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

void Tally::move_aside(const std::function<std::optional<Key>(Key)>& move) {
  for (auto& [name, gate] : gates_) {
    gate.backlog().move_keys([&](Key key) { return address_of(key) ? key : move(key); });
  }
}

}  // namespace tallycast::ingest
