#include "detector/owners/grant_fence.hpp"

#include <algorithm>
#include <string>
#include <string_view>

#include "detector/config/json.hpp"

namespace tallycast::detector {
namespace {

constexpr std::string_view kFence = "routers/fence";

/// Empty if it names another history, or is of another format.
std::optional<Forcings> forcings_in(const Cell& cell, ClusterId history) try {
  const Json json = Json::parse(cell.value);
  const bool is_of_history = json.at("version") == 1 && json.at("history") == raw(history);
  return is_of_history ? std::optional(json.at("forcings").get<Forcings>()) : std::nullopt;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace

bool raise_fence(ControlRegister& shard, ClusterId history, const Forcings& forcings) {
  const auto raise = [&](const Cell& cell) -> std::optional<std::string> {
    const std::optional<Forcings> before = forcings_in(cell, history);
    Forcings after = before.value_or(Forcings());
    for (const auto& [replica, times] : forcings) {
      after[replica] = std::max(after[replica], times);
    }
    if (after == before) {
      return std::nullopt;
    }
    return to_text({{"version", 1}, {"history", raw(history)}, {"forcings", after}});
  };
  return shard.update(kFence, {}, raise, 2 * kOwnerCallLimit).has_value();
}

bool FenceWatch::allows(const GrantBasis& basis) try {
  if (named_ != basis.history && !raise_fence(*shard_, basis.history, {})) {
    return false;
  }
  named_ = basis.history;
  const std::optional<Cell> cell = shard_->read(kFence, {}, kOwnerCallLimit);
  if (cell && (!seen_ || seen_->first != basis)) {
    seen_ = {basis, cell->history};
  }
  std::optional<Forcings> forcings = cell ? forcings_in(*cell, basis.history) : std::nullopt;
  return forcings && seen_->second == cell->history && (*forcings)[id_] <= basis.forced;
} catch (const Error&) {
  // The register has no room for a fence. Reading the table still renews the grants.
  return false;
}

}  // namespace tallycast::detector
