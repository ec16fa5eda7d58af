#include "detector/prefix_map/prefix_versions.hpp"

#include <utility>

#include "detector/config/cell_log.hpp"

namespace tallycast::detector {
namespace {

constexpr const char* kVersionsCell = "prefix-versions";

struct Versions {
  static constexpr std::uint8_t kFormat = 1;
  std::uint8_t format = kFormat;
  std::vector<LogVersion> of_shards;
  /// This shard's history when they were last compared with every log. A restore brings back older ones.
  ClusterId compared_in{};
  static void fields(auto& io, auto& m) { io(m.format, m.of_shards, m.compared_in); }

  /// Those from before a resharding are of other logs.
  static Versions in(const Cell& cell, std::size_t shards) {
    const std::optional<Versions> found = cell.value.empty() ? Versions{} : parse<Versions>(bytes_of(cell.value));
    if (!found || found->format != kFormat) {
      throw Error("the versions of the prefix changes are malformed, or of a later release");
    }
    return found->of_shards.size() == shards ? *found : Versions{.of_shards = std::vector<LogVersion>(shards)};
  }
};

}  // namespace

std::optional<std::vector<LogVersion>> read_log_versions(ControlRegister& from, std::size_t shards, Duration limit) {
  const std::optional<Cell> cell = from.read(kVersionsCell, {}, limit);
  return cell ? std::optional(Versions::in(*cell, shards).of_shards) : std::nullopt;
}

bool announce_log_versions(ControlRegister& to, const std::vector<LogVersion>& versions, Announce how, Duration limit) {
  const auto raise = [&](const Cell& cell) {
    Versions known = Versions::in(cell, versions.size());
    const bool raises_all = how == Announce::kComing || std::exchange(known.compared_in, cell.history) != cell.history;
    bool has_news = how == Announce::kIfUnknown && raises_all;
    for (auto news = versions.begin(); LogVersion & old : known.of_shards) {
      if (!old.covers(*news) && (raises_all || old.version == 0 || old.history != news->history)) {
        old = *news;
        has_news = true;
      }
      ++news;
    }
    return has_news ? std::optional(text_of(serialize(known))) : std::nullopt;
  };
  return to.update(kVersionsCell, {}, raise, limit).has_value();
}

}  // namespace tallycast::detector
