#include "protocol/state/cuts.hpp"

#include <algorithm>

namespace tallycast {
namespace {

/// By then the publisher counts as silent.
constexpr Duration kStands = std::chrono::milliseconds(300);

}  // namespace

void Cuts::note(std::uint32_t variable, const UpdateHeader& header, Time now) {
  std::vector<Statement>& statements = variables_[variable];
  const std::size_t publisher = header.id.publisher;
  if (header.holding()) {
    publishers_ = std::max(publishers_, publisher + 1);
    statements.resize(publishers_);
    lapses_ = now + kStands;
    statements[publisher] = {header.cut, lapses_};
  } else if (publisher < statements.size()) {
    statements[publisher] = {};
  }
}

Shortfall Cuts::sum(std::uint32_t variable, Time now) const {
  Cut sum;
  for (std::size_t publisher = 0; now < lapses_ && publisher < variables_[variable].size(); ++publisher) {
    if (const Statement& statement = variables_[variable][publisher]; now < statement.lapses) {
      sum.bytes_per_s += statement.cut.bytes_per_s;
      sum.packets_per_s += statement.cut.packets_per_s;
      sum.billionths += statement.cut.billionths;
    }
  }
  return sum.shortfall();
}

std::vector<std::uint16_t> Cuts::holding(Time now) const {
  std::vector<std::uint16_t> holders;
  for (std::size_t publisher = 0; now < lapses_ && publisher < publishers_; ++publisher) {
    if (std::ranges::any_of(variables_, [&](const std::vector<Statement>& statements) {
          return publisher < statements.size() && now < statements[publisher].lapses;
        })) {
      holders.push_back(static_cast<std::uint16_t>(publisher));
    }
  }
  return holders;
}

}  // namespace tallycast
