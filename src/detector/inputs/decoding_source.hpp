// A listener that has one decoder for each declared router that it has heard.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include "detector/inputs/exporter_source.hpp"

namespace tallycast::detector {

/// A Decoder has the members `router` and `counter`, and answers sweep(), interval() and add_troubles().
template <typename Decoder>
class DecodingSource : public ExporterSource {
 public:
  [[nodiscard]] std::uint32_t sampling() const final {
    std::uint32_t most = 1;
    std::ranges::for_each(counted(), [&](const Decoder& one) { most = std::max(most, one.counter.sampling()); });
    return most;
  }

  [[nodiscard]] Duration interval(Time now) const final {
    Duration longest{};
    std::ranges::for_each(counted(), [&](const Decoder& one) { longest = std::max(longest, one.interval(now)); });
    return longest;
  }

 protected:
  using ExporterSource::ExporterSource;

  /// A new one is made from the router and these.
  Decoder& decoder_of(const Router& router, auto&... arguments) {
    Decoder& decoder = decoders_.try_emplace(router.name, router, arguments...).first->second;
    decoder.counter.set_own(is_counted_here(router.name));
    return decoder;
  }
  [[nodiscard]] auto decoders() { return std::views::values(decoders_); }

 private:
  [[nodiscard]] auto counted() const {
    return std::views::values(decoders_) | std::views::filter([](const Decoder& one) {
             return one.counter.is_own() && one.router.measuring.has_border();
           });
  }

  void sweep(Time now, TrafficTally& tally) final {
    for (auto& [name, decoder] : decoders_) {
      decoder.counter.set_own(is_counted_here(name));
      decoder.sweep(now, tally);
    }
  }

  void redeclare() final {
    for (auto old = std::exchange(decoders_, {}); !old.empty();) {
      auto one = old.extract(old.begin());
      const Router& was = one.mapped().router;
      // One that is renamed keeps its templates, and the records that wait for one.
      const Router* next = options().routers->find(was.senders.front());
      next = next != nullptr ? next : options().routers->named(was.name);
      if (next != nullptr && next->protocol() == was.protocol()) {
        one.key() = next->name;
        one.mapped().redeclare(*next);
        decoders_.insert(std::move(one));
      }
    }
  }

  void add_troubles(Time now, std::vector<InputTrouble>& troubles) const final {
    add_unreadable(now, troubles);
    std::vector<InputTrouble> all;
    std::ranges::for_each(counted(), [&](const Decoder& one) { one.add_troubles(now, all); });
    // Only the sentences are limited, and for each kind apart, so that no router's note hides another's blindness.
    std::map<std::pair<std::string_view, bool>, std::size_t> counts;
    for (InputTrouble& trouble : all) {
      if (++counts[{trouble.cause, trouble.blinds}] <= kMostTroubles) {
        troubles.push_back(std::move(trouble));
      }
    }
    for (const auto& [kind, count] : counts) {
      if (const auto [cause, blinds] = kind; count > kMostTroubles) {
        troubles.push_back(
            {cause,
             fmt::format("{} more routers have {}.", count - kMostTroubles, cause.empty() ? "such notes" : cause),
             blinds});
      }
    }
  }

  std::map<std::string, Decoder> decoders_;
};

}  // namespace tallycast::detector
