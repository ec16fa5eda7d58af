#include "sim/world/calls.hpp"

#include "sim/world/history.hpp"

namespace tallycast::sim {

void Calls::on_call(std::uint32_t variable, std::span<const Entry> entries) {
  std::map<Topic, Part> parts;
  for (const Entry& entry : entries) {
    parts[layout_->topic_of(variable, entry.key)][entry.key] += entry.counts;
  }
  for (auto& [topic, part] : parts) {
    waiting_[topic].push_back(std::move(part));
  }
}

void Calls::on_published(const PublishedUpdate& update) {
  // For each topic, how many of its calls precede the latest that the update has a part of.
  std::map<Topic, std::size_t> passed;
  for (const Entry& entry : update.entries) {
    const Topic topic = layout_->topic_of(update.variable, entry.key);
    std::deque<Part>& calls = waiting_[topic];
    Counts sum;
    for (std::size_t call = 0; sum != entry.counts; ++call) {
      if (call == calls.size()) {
        throw Violation("P2", "update {} has counts for key {} that are not those of the oldest calls",
                        name_of(update.id), raw(entry.key));
      }
      if (const auto taken = calls[call].extract(entry.key)) {
        sum += taken.mapped();
        passed[topic] = std::max(passed[topic], call);
      }
    }
  }
  for (const auto& [topic, earlier] : passed) {
    std::deque<Part>& calls = waiting_[topic];
    const auto whole = std::ranges::find_if_not(calls, [](const Part& part) { return part.empty(); });
    if (static_cast<std::size_t>(whole - calls.begin()) < earlier) {
      throw Violation("P2", "update {} has a part of a call to topic {} before an earlier one is whole",
                      name_of(update.id), raw(topic));
    }
    calls.erase(calls.begin(), whole);
    if (calls.empty()) {
      waiting_.erase(topic);
    }
  }
}

}  // namespace tallycast::sim
