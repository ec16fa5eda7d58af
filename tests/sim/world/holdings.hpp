// What an audit sees of a node's totals.
#pragma once

#include <string>
#include <vector>

#include "protocol/exact/ledger/ledger.hpp"
#include "sim/world/history.hpp"

namespace tallycast::sim {

/// A vector, and the totals that are said to be its sum.
class Holdings {
 public:
  /// The last update of each life that it has any of.
  [[nodiscard]] virtual std::vector<UpdateId> positions() const = 0;
  /// The number of that update, or zero.
  [[nodiscard]] virtual std::uint64_t number_of(const UpdateId& life) const = 0;
  /// Whether the vector may pass over an update of this topic without having it.
  [[nodiscard]] virtual bool skips(Topic /*topic*/) const { return false; }
  [[nodiscard]] virtual bool shows(std::uint32_t variable, Key key) const = 0;
  /// Only for a key that it shows.
  [[nodiscard]] virtual Counts total(std::uint32_t variable, Key key) const = 0;
  /// What it knows that it lacks of a life, for a story.
  [[nodiscard]] virtual std::string lacks(const UpdateId& /*life*/) const { return {}; }

  virtual ~Holdings() = default;
};

/// What a ledger has applied, whether or not it is saved. It shows no totals.
class AppliedHoldings final : public Holdings {
 public:
  explicit AppliedHoldings(const Ledger& ledger) : ledger_(&ledger) {}

  [[nodiscard]] std::vector<UpdateId> positions() const override;
  [[nodiscard]] std::uint64_t number_of(const UpdateId& life) const override;
  [[nodiscard]] bool shows(std::uint32_t /*variable*/, Key /*key*/) const override { return false; }
  [[nodiscard]] Counts total(std::uint32_t /*variable*/, Key /*key*/) const override { return {}; }

 private:
  const Ledger* ledger_;
};

/// The totals of a ledger that keeps its own.
class LedgerHoldings final : public Holdings {
 public:
  LedgerHoldings(const Layout& layout, const Ledger& ledger) : layout_(&layout), ledger_(&ledger) {}

  [[nodiscard]] std::vector<UpdateId> positions() const override;
  [[nodiscard]] std::uint64_t number_of(const UpdateId& life) const override;
  [[nodiscard]] bool skips(Topic topic) const override { return !ledger_->subscribed(topic); }
  [[nodiscard]] bool shows(std::uint32_t variable, Key key) const override {
    return ledger_->subscribed(layout_->topic_of(variable, key));
  }
  [[nodiscard]] Counts total(std::uint32_t variable, Key key) const override {
    return variable < ledger_->totals.size() ? ledger_->totals[variable].get(key) : Counts{};
  }
  [[nodiscard]] std::string lacks(const UpdateId& life) const override;

 private:
  const Layout* layout_;
  const Ledger* ledger_;
};

}  // namespace tallycast::sim
