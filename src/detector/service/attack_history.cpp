#include "detector/service/attack_history.hpp"

#include <algorithm>
#include <fstream>
#include <ranges>
#include <utility>

#include "detector/act/alert_json.hpp"
#include "runtime/cluster_file.hpp"

namespace tallycast::service {
namespace {

constexpr unsigned kVersion = 1;

std::string line_for(std::uint64_t serial, std::string_view attack) {
  return with_field({{"version", kVersion}, {"serial", serial}}, "attack", attack);
}

/// Adds what another actor knows of the same attack, which began there no earlier.
void absorb(Json& attack, const Json& other) {
  for (const char* unit : {"bits_per_s", "packets_per_s"}) {
    attack["peak"][unit] = std::max(attack["peak"][unit], other["peak"][unit]);
  }
  attack["duration_ms"] = std::max(attack["duration_ms"], other["duration_ms"]);
  attack["active"] = attack["active"] == true || other["active"] == true;
  attack["ended"] = attack["active"] == true ? Json() : std::max(attack["ended"], other["ended"]);
  for (const char* list : {"victims", "kinds", "actions"}) {
    attack[list] = other[list].size() > attack[list].size() ? other[list] : attack[list];
  }
}

}  // namespace

AttackHistory::AttackHistory(const std::filesystem::path& folder)
    : file_(folder.empty() ? folder : folder / "attacks") {
  load();
}

void AttackHistory::load() {
  std::ifstream in(file_);
  for (std::string text; std::getline(in, text);) {
    try {
      Json line = Json::parse(text);
      if (line.at("version") != kVersion) {
        throw Error(fmt::format("cannot read {}: it has version {}, and this release reads {}", file_.string(),
                                line.at("version").dump(), kVersion));
      }
      Json& attack = line.at("attack");
      if (attack.at("active") == true) {
        attack.update({{"active", false}, {"ended", attack.at("updated")}});
      }
      last_serial_ = std::max(last_serial_, line.at("serial").get<std::uint64_t>());
      put(line.at("serial"), attack);
    } catch (const Json::exception&) {
      continue;  // A crash can leave half a line.
    }
  }
  unwritten_.clear();
}

void AttackHistory::put(std::uint64_t serial, const Json& attack) {
  std::string text = to_text(attack);
  unwritten_ += line_for(serial, text);
  ++lines_;
  const std::scoped_lock lock(mutex_);
  attacks_[serial] = std::move(text);
  if (attacks_.size() > kAttacksKept) {
    attacks_.erase(attacks_.begin());
  }
}

void AttackHistory::flush() {
  const std::string text = std::exchange(unwritten_, {});
  if (text.empty() || file_.empty()) {
    return;
  }
  std::string problem;
  try {
    if (damaged_ || lines_ > 3 * kAttacksKept || !(std::ofstream(file_, std::ios::app) << text << std::flush)) {
      rewrite();
    }
  } catch (const Error& error) {
    problem = fmt::format("The history of attacks will not outlast a restart: {}.", error.what());
  }
  damaged_ = !problem.empty();
  const std::scoped_lock lock(mutex_);
  problem_ = problem;
}

void AttackHistory::rewrite() {
  std::string text;
  for (const auto& [serial, attack] : attacks_) {
    text += line_for(serial, attack);
  }
  replace_file(file_, text);
  lines_ = attacks_.size();
}

std::vector<std::string> AttackHistory::newest(std::size_t count) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> texts;
  for (auto attack = attacks_.rbegin(); attack != attacks_.rend() && texts.size() < count; ++attack) {
    texts.push_back(attack->second);
  }
  return texts;
}

std::string AttackHistory::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

std::vector<Json> merge_attacks(std::vector<Json> attacks) {
  // Times in UTC sort as text.
  std::ranges::stable_sort(attacks, {}, [](const Json& attack) -> const Json& { return attack.at("started"); });
  std::vector<Json> merged;
  std::map<Json, std::size_t> latest;
  for (Json& attack : attacks) {
    const auto [place, is_new] = latest.try_emplace(attack.at(attack.at("sum") == true ? "rule" : "prefix"));
    if (!is_new && (merged[place->second]["active"] == true || attack["started"] < merged[place->second]["ended"])) {
      absorb(merged[place->second], attack);
    } else {
      place->second = merged.size();
      merged.push_back(std::move(attack));
    }
  }
  std::ranges::reverse(merged);
  return merged;
}

}  // namespace tallycast::service
