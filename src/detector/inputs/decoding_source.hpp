// A listener that has one decoder for each declared router that it has heard.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <string>
#include <utility>

#include "detector/inputs/exporter_source.hpp"

namespace tallycast::ingest {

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

 private:
  [[nodiscard]] auto counted() const {
    return std::views::values(decoders_) | std::views::filter([](const Decoder& one) {
             return one.counter.is_own() && one.router.measuring.has_border();
           });
  }

  void sweep(Time now, Tally& tally) final {
    for (auto& [name, decoder] : decoders_) {
      decoder.counter.set_own(is_counted_here(name));
      decoder.sweep(now, tally);
    }
  }

  void redeclare() final {
    std::erase_if(decoders_, [this](const auto& one) {
      const Router* const next = options().routers->named(one.first);
      return next == nullptr || next->protocol() != one.second.router.protocol();
    });
    for (auto& [name, decoder] : decoders_) {
      decoder.redeclare(*options().routers->named(name));
    }
  }

  void add_troubles(Time now, std::vector<Trouble>& troubles) const final {
    add_unreadable(now, troubles);
    for (const Decoder& decoder : counted()) {
      if (troubles.size() < kMostTroubles) {
        decoder.add_troubles(now, troubles);
      }
    }
  }

  std::map<std::string, Decoder> decoders_;
};

}  // namespace tallycast::ingest
