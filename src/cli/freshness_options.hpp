// What a command that reads totals asks of their freshness.
#pragma once

#include <optional>
#include <string>

namespace tallycast::cli {

struct FreshnessOptions {
  bool is_required = false;
  std::optional<unsigned> max_age_ms;

  /// To the query of a call of /v1/totals.
  void add_to(auto& query) const {
    if (is_required) {
      query.emplace_back("require", "fresh");
    }
    if (max_age_ms) {
      query.emplace_back("max_age_ms", std::to_string(*max_age_ms));
    }
  }
};

}  // namespace tallycast::cli
