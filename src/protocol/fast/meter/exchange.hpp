// The frames that a meter on a map sends to the others, and takes from them.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/meter/standings.hpp"
#include "protocol/fast/meter/tally.hpp"

namespace tallycast::rates {

/// A key goes with its name, and a group's sum by digests of its name and its members.
class KeyNaming final : public Naming {
 public:
  /// Both must outlive their use.
  void set_table(const Table& table, const SumKeys& sum_keys) {
    table_ = &table;
    sum_keys_ = &sum_keys;
  }
  bool write(Key key, Writer& out) const override;
  bool read(Reader& in, RegionalSum& sum, Time now) override;
  [[nodiscard]] std::uint64_t digest() const override { return table_->digest(); }
  [[nodiscard]] double hidden(Time /*now*/) const override { return 0; }
  /// Adds an ingress whose meter has lately named a key otherwise, if there is one.
  void add_misnamed(SignalHealth& health, Time now) const;

 private:
  const Table* table_ = nullptr;
  const SumKeys* sum_keys_ = nullptr;
  Trouble misnamed_;
  std::uint16_t ingress_ = 0;
};

class Exchange {
 public:
  /// The sums that may leave now.
  struct Turn {
    std::size_t most = 0;
    bool sweeps = false;
  };
  using Taker = std::function<void(const SumsLabel&, std::span<const RegionalSum>)>;

  /// All that it refers to must outlive it.
  Exchange(const Cluster& cluster, const RegionMap& map, Standings& standings, Naming& naming, std::uint32_t variable,
           std::function<void(Bytes)> send);

  /// The table must outlive its use.
  void set_table(const Table& table) { table_ = &table; }
  void set_time(const CommonTime& common, Time now);
  /// Its sums and this meter's cells may be dated by different keepers, which can have drifted apart by any amount.
  [[nodiscard]] bool is_apart(const SumsFrame& frame, Time now) const {
    return frame.keeper != common_.keeper || !frame.is_settled || now < settled_at_;
  }

  /// The frame, if it is of this variable and is news. It is valid until the next call, and as long as the body.
  const SumsFrame* admit(Bytes body, const SignalArrival& arrival);
  /// Gives its sums to `take`, and the rest to the standings.
  void read(const SumsFrame& frame, const SignalArrival& arrival, const Taker& take);

  [[nodiscard]] std::optional<Turn> turn(Time now) const;
  /// What the tallies have picked for that turn.
  void send(const Turn& turn, std::span<const RegionTally::Outgoing> sums, Time now);
  /// When sums that are due may leave, and when the others may.
  [[nodiscard]] Time next_turn() const;
  [[nodiscard]] Time next_sweep() const { return std::max(swept_ + RegionTally::kSweep, next_turn()); }

  /// In each round. `own` is by region.
  void send(std::span<const Reception::Review> own, RegionTally::Strain strain, Time now);
  void send(RegionId region, RateSurvey survey, Time now);

 private:
  void read(const RegionalReport& report, Time made, const SignalArrival& arrival);
  void send(RegionalReport report, RateReport part, Time now);
  void flush(Time now);

  const Cluster* cluster_;
  const RegionMap* map_;
  Standings* standings_;
  Naming* naming_;
  std::function<void(Bytes)> send_;
  const Table* table_ = nullptr;
  CommonTime common_;
  Time settled_at_ = kLongAgo;
  Time sent_ = kLongAgo;
  Duration pause_{};
  Time swept_ = kLongAgo;
  /// The worst of late, and until when it is stated.
  RegionTally::Strain strain_;
  Time strain_until_ = kLongAgo;
  /// These are kept for the sake of their memory, and `out_` for its numbers too.
  SumsFrame in_;
  SumsFrame out_;
  std::vector<RegionalSum> sums_;
  std::vector<std::uint64_t> order_;
  Buffer written_;
  Buffer body_;
};

}  // namespace tallycast::rates
