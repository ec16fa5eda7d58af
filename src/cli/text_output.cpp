#include "cli/text_output.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "detector/config/node_name.hpp"

namespace tallycast::cli {

std::string grouped(std::uint64_t value) { return fmt::format("{}", fmt::group_digits(value)); }

std::string describe_freshness(const detector::Json& answer, const Cluster& cluster) {
  const detector::Json& age = answer.at("age_ms");
  const char* const unproved = answer.value("current", false) ? "current" : "STALE";
  std::string text = fmt::format("{}, {}", answer.at("fresh") == true ? "fresh" : unproved,
                                 age.is_null() ? "age unknown" : fmt::format("{:.1f} ms old", age.get<double>()));
  for (const auto& [field, words] :
       {std::pair{"silent_publishers", "silent"}, {"holding_publishers", "holding counts back"}}) {
    std::vector<detector::NodeName> nodes;
    for (const detector::Json& id : answer.at(field)) {
      nodes.push_back({Role::kReplica, id});
    }
    text += nodes.empty() ? "" : fmt::format("; {}: {}", words, list(nodes, cluster));
  }
  const std::vector<unsigned> shards = answer.value("stale_shards", detector::Json::array());
  return shards.empty() ? text : fmt::format("{}; stale shards: {}", text, fmt::join(shards, ", "));
}

std::string describe_rate(const detector::Json& rate) {
  const auto figure = [&](const char* field) { return rate.at(field).is_number() ? rate.at(field).get<double>() : 0; };
  return detector::describe({figure("bits_per_s"), figure("packets_per_s")});
}

std::string table(std::string_view alignments, const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(alignments.size());
  for (const auto& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      widths.at(i) = std::max(widths.at(i), row[i].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      text += alignments[i] == '>' ? fmt::format("{:>{}}  ", row[i], widths[i])
                                   : fmt::format("{:<{}}  ", row[i], widths[i]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

}  // namespace tallycast::cli
