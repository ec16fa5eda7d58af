// What FlowExporter reports.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "detector/inputs/ipfix/ipfix_exporter.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::detector {

void FlowExporter::add_losses(Time now, const AddTrouble& add) const {
  // A router that sends nothing at all is reported by its listener.
  if (traffic_.overdue(now) && traffic_.quiet_for(now) > patience() &&
      datagrams_.quiet_for(now) <= router_->silent_after) {
    add("ipfix_silent", "sends only templates and options. Turn its export on for its ports.", true);
  } else if (const auto stopped = counter_->senders().stopped(address_.value_or(Address{}), patience(), now)) {
    add("ipfix_silent",
        fmt::format("has stopped sending for its domain {} from UDP port {}. Check that line card or probe.",
                    stopped->domain, stopped->port),
        true);
  }
  if (legibility_.poor(now, !traffic_.overdue(now))) {
    add("ipfix_unreadable",
        "sends records that cannot be read, and are not counted. Have it send each flow's destination address and its "
        "new bytes and packets, or sampled headers. Biflows must follow RFC 5103.",
        legibility_.stays_poor(now, !traffic_.overdue(now)));
  }
  if (lacks_template_.at(now)) {
    add("ipfix_no_template",
        "sends records whose template has not come, so they raise no alert. Have it repeat its templates every few "
        "seconds.",
        lacks_template_.goes_on(now));
  }
  if (lacks_rate_.at(now)) {
    add("ipfix_no_rate",
        "has not said which of its declared rates some records have, so they count at the least until it does. Have it "
        "repeat its sampling options every few seconds, or write one number for sampling in its [[exporter]].",
        lacks_rate_.goes_on(now));
  }
  if (skipped_.at(now)) {
    add("ipfix_missed", "skips sequence numbers, so its datagrams are being lost on the way.", skipped_.are_heavy(now));
  }
}

void FlowExporter::add_untimed(Time now, const AddTrouble& add) const {
  if (untimed_.at(now)) {
    add("ipfix_no_times",
        "has no clock that keeps time, so its headers enter only the totals, and raise no alert. Correct its clock, or "
        "set timeout_ms in its [[exporter]] to the longest that a header can take to get here.",
        untimed_.goes_on(now));
  } else if (late_.at(now)) {
    add("ipfix_late",
        "is heard late, by its own clock, so floods are flagged late or not at all. Check its clock, and the path from "
        "it.",
        late_.goes_on(now) || undated_.goes_on(now));
  } else if (undated_.at(now) && longest_ < kMaxInterval) {
    add("ipfix_late",
        "has a clock that has gained on its datagrams' arrivals, so some records entered only the totals, and raised "
        "no alert. Check its clock, and the path from it.",
        undated_.goes_on(now));
  }
  if (crowded_.at(now)) {
    add("ipfix_no_times",
        fmt::format("has more than the {} domains whose clocks can be followed, so records enter "
                    "only the totals, and raise no alert. Have it use fewer.",
                    domains_.size()),
        crowded_.goes_on(now));
  }
}

// Each is judged again here, so that a corrected declaration ends it at once.
void FlowExporter::add_contradictions(Time now, const AddTrouble& add) const {
  if (overdue_.at(now) && longest_ > with_slack(declared().timeout.value_or(Duration{}))) {
    const auto seconds = std::chrono::ceil<std::chrono::seconds>(longest_).count();
    add(kMisdeclared,
        fmt::format("reports flows that began {} s before, which is over its declared timeout, so floods "
                    "are flagged later, and after 5 minutes not at all. Lower its timeouts, or write "
                    "timeout_ms = {} in its [[exporter]].",
                    seconds, 1000 * seconds),
        longest_ >= kMaxInterval && undated_.goes_on(now));
  }
  if (joined_.at(now) && declared().sends != Sends::kFlows) {
    add(kMisdeclared,
        R"(sends flow records, which enter only the totals, and raise no alert. Write sends = "flows" in )"
        "its [[exporter]], with timeout_ms.",
        joined_.goes_on(now));
  }
  if (surplus_.at(now) && !declared().reverse_in_out_counts.has_value()) {
    add(kMisdeclared,
        "reports more leaving (elements 23 and 24) than came, and that is not counted. Write reverse_in_out_counts = "
        "true in its [[exporter]] if those are the answers to a flow, or false if it fragments or copies packets.",
        false);
  }
}

void FlowExporter::add_troubles(const std::string& name, Time now, std::vector<InputTrouble>& troubles) const {
  const auto add = [&](std::string_view cause, std::string_view what, bool blinds) {
    troubles.push_back({cause, fmt::format("{} {}", name, what), blinds});
  };
  add_losses(now, add);
  add_untimed(now, add);
  add_contradictions(now, add);
}

}  // namespace tallycast::detector
