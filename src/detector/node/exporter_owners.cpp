#include "detector/node/exporter_owners.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "detector/bans/json_input.hpp"
#include "detector/config/node_name.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;
using ingest::ExporterGate;
using ingest::ExporterName;
using State = ExporterGate::State;

constexpr Duration kRetry = 100ms;
constexpr Duration kLongestSleep = 1s;
/// A command may have taken an exporter from a replica while that was away, so it gives the witnesses this long to
/// answer. It gives them longer if another replica heard the exporter too.
constexpr Duration kPatience = 500ms;
constexpr Duration kSharedPatience = 5s;
/// A shorter wait delays no flag past its time.
constexpr Duration kHarmlessWait = 50ms;
constexpr Duration kShown = 2s;
constexpr Duration kLossShown = 10s;
constexpr Duration kHandoverLimit = 8s;
/// An exporter that leaves must not wait for a disk that hangs.
constexpr Duration kDiskPatience = 2s;
constexpr std::size_t kMostTroubles = 10;

struct MoveOrder {
  ingest::Address exporter;
  Move move = Move::kAsk;
};

MoveOrder parse_move(std::string_view body) try {
  Json json = act::parse_json<Json>(body);
  const auto prefix = ingest::Prefix::parse(json.at("exporter").get<std::string>());
  const bool force = json.value("force", false);
  const bool separate = json.value("separate", false);
  if (json.size() != 1 + json.count("force") + json.count("separate") || (force && separate) ||
      prefix.length() != prefix.address().width()) {
    throw Error(R"(expected one address as "exporter", and at most one of "force" and "separate")");
  }
  const Move plain = separate ? Move::kSeparate : Move::kAsk;
  return {prefix.address(), force ? Move::kForce : plain};
} catch (const std::exception& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

void replace_or_remove(const std::filesystem::path& file, std::string_view contents) try {
  FileKeeper::replace(file, contents);
} catch (const Error&) {
  // The old file may name an exporter that is about to be released.
  std::error_code ignored;
  remove(file, ignored);
  throw;
}

bool has_all_of(const OwnerRecords& records, const OwnerRecords& earlier) {
  return std::ranges::all_of(earlier, [&](const OwnerRecord& old) {
    return std::ranges::any_of(records, [&](const OwnerRecord& record) {
      return record.agent == old.agent && std::ranges::includes(record.senders, old.senders);
    });
  });
}

Json json_of(const ExporterName& name, std::optional<std::uint16_t> owner) {
  return {
      {"agent", name.agent.to_string()}, {"from", name.sender.to_string()}, {"owner", owner ? Json(*owner) : Json()}};
}

}  // namespace

ExporterOwners::ExporterOwners(const Settings& settings, std::uint16_t id, const Roster& roster, Replica& replica,
                               Inputs& inputs)
    : id_(id),
      roster_(&roster),
      replica_(&replica),
      inputs_(&inputs),
      file_(settings.cluster.replicas[id].data_dir, "owned-exporters",
            "after a restart this replica may count its exporters only once the witnesses answer", replace_or_remove) {}

void ExporterOwners::start() {
  const std::scoped_lock lock(mutex_, report_mutex_);
  try {
    if (std::error_code absent; exists(file_.file(), absent)) {
      owned_ = decode_owners(read_text_file(file_.file()));
    }
  } catch (const Error& error) {
    // The witnesses have all that it had.
    file_error_ = fmt::format("{}: {}", file_.file().string(), error.what());
  }
  // The folder may be a copy of another replica's.
  std::erase_if(owned_, [this](const OwnerRecord& record) { return record.owner != id_; });
  start_if_needed();
}

void ExporterOwners::start_if_needed() {
  if (!ownership_ && (inputs_->has_listened() || !owned_.empty())) {
    started_ = Clock::now();
    ownership_.emplace(id_, register_of(*replica_, 0), static_cast<Host&>(*this), owned_, started_);
    releases_from_ = ownership_->releases_from();
    thread_ = start_thread([this](const std::stop_token& stop) { run(stop); });
  }
}

void ExporterOwners::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const bool is_answered = settle_waiting();
    if (const auto [cell, due] = ownership_->next(); due <= Clock::now()) {
      settle(cell);
    } else if (is_answered) {
      inputs_->await_question(stop, std::min(due, Clock::now() + kLongestSleep));
    } else {
      std::this_thread::sleep_for(kRetry);
    }
  }
}

bool ExporterOwners::settle(std::size_t cell) {
  bool is_answered = false;
  std::string cause;
  try {
    is_answered = ownership_->settle(cell, Clock::now());
  } catch (const Error& error) {
    cause = error.what();
  }
  const std::scoped_lock lock(mutex_, report_mutex_);
  records_.at(cell) = ownership_->records(cell);
  releases_from_ = ownership_->releases_from();
  cell_errors_.at(cell) = std::move(cause);
  return is_answered;
}

bool ExporterOwners::settle_waiting() {
  std::set<std::size_t> cells;
  inputs_->with_tally([&](ingest::Tally& tally) {
    for (const auto& [name, gate] : tally.gates()) {
      if (gate.state() == State::kWaiting || !ownership_->follows(owner_cell_of(name.agent))) {
        cells.insert(owner_cell_of(name.agent));
      }
    }
  });
  return std::ranges::all_of(cells, [this](std::size_t cell) { return settle(cell); });
}

// After a pause, nothing can ask the witnesses until the inputs have read their backlog and given up their lock.
Time ExporterOwners::asking_since(const ExporterGate::Heard& heard) {
  if (!heard.opened) {
    return heard.waited.from;
  }
  if (heard.waited.from > pause_seen_) {
    pause_seen_ = Clock::now();
  }
  return pause_seen_;
}

void ExporterOwners::poll() {
  if (!inputs_->has_listened()) {
    return;
  }
  const Time now = Clock::now();
  const std::scoped_lock lock(mutex_);
  try {
    start_if_needed();
  } catch (const std::system_error& error) {
    ownership_.reset();
    const std::scoped_lock reporting(report_mutex_);
    cell_errors_.front() = fmt::format("this replica cannot start a thread ({})", error.what());
  }
  inputs_->with_tally([&](ingest::Tally& tally) {
    for (const OwnerRecord& record : owned_) {
      for (const ingest::Address& sender : record.senders) {
        const auto gate = tally.gates().find({record.agent, sender});
        const Time since = gate == tally.gates().end() ? started_ : asking_since(gate->second.heard());
        if (now - since >= (record.wanted_by.empty() ? kPatience : kSharedPatience)) {
          ExporterGate& made = tally.gates().try_emplace({record.agent, sender}, State::kWaiting, now).first->second;
          tally.add_untimed(made.state() == State::kWaiting ? made.open(now, unix_ms(now), record.handover)
                                                            : ExporterGate::Aside());
        }
      }
    }
    is_holding_ = tally.gates().hold_counts();
  });
}

Time ExporterOwners::releases_from() const {
  const std::scoped_lock lock(mutex_);
  return releases_from_;
}

bool ExporterOwners::stop(Duration limit) {
  const Time deadline = Clock::now() + limit;
  for (poll(); is_holding_ && Clock::now() < deadline; poll()) {
    std::this_thread::sleep_for(kRetry);
  }
  thread_.request_stop();
  std::set<std::size_t> wanted;
  for (const std::scoped_lock lock(mutex_); const OwnerRecord& record : owned_) {
    if (!record.wanted_by.empty()) {
      wanted.insert(owner_cell_of(record.agent));
    }
  }
  // Otherwise the thread's last call ends when the replica stops.
  if (!wanted.empty() && thread_.joinable()) {
    thread_.join();
    ownership_->begin_to_stop();
    std::ignore = std::ranges::all_of(wanted, [this](std::size_t cell) { return settle(cell); });
  }
  return !is_holding_;
}

HeardExporters ExporterOwners::heard(std::size_t cell) {
  HeardExporters heard;
  inputs_->with_tally([&](ingest::Tally& tally) {
    for (const auto& [name, gate] : tally.gates()) {
      if (owner_cell_of(name.agent) == cell) {
        heard.emplace(name, gate.heard());
      }
    }
  });
  return heard;
}

void ExporterOwners::open(const ExporterName& name, Time asked, const ExporterGate::Handover& handover) {
  inputs_->with_tally([&](ingest::Tally& tally) {
    tally.add_untimed(
        tally.gates().try_emplace(name, State::kOpen, asked).first->second.open(asked, unix_ms(asked), handover));
  });
}

ExporterGate::Handover ExporterOwners::release(const ExporterName& name, Time asked,
                                               const ExporterGate::Handover& handover) {
  ExporterGate::Handover next;
  inputs_->with_tally([&](ingest::Tally& tally) {
    ExporterGate& gate = tally.gates().try_emplace(name, State::kOpen, asked).first->second;
    auto [aside, released] = gate.release(asked, unix_ms(asked), handover);
    tally.add_untimed(aside);
    next = std::move(released);
  });
  return next;
}

void ExporterOwners::shut(const ExporterName& name) {
  inputs_->with_tally([&](ingest::Tally& tally) {
    if (const auto gate = tally.gates().find(name); gate != tally.gates().end()) {
      gate->second.shut();
    }
  });
}

void ExporterOwners::keep(const OwnerRecords& owned) {
  file_.store(encode(owned));
  OwnerRecords earlier;
  {
    const std::scoped_lock lock(mutex_, report_mutex_);
    earlier = std::exchange(owned_, owned);
    file_error_.clear();
  }
  if (!has_all_of(owned, earlier)) {
    file_.await(kDiskPatience);
  }
}

bool ExporterOwners::is_retired(std::uint16_t replica) const {
  const auto known = roster_->get();
  return replica < known->cluster.replicas.size() && known->cluster.replicas[replica].retired;
}

std::int64_t ExporterOwners::unix_ms(Time time) const {
  return (std::chrono::system_clock::now().time_since_epoch() - (Clock::now() - time)) / 1ms;
}

std::string ExporterOwners::trouble_of(const ExporterName& name, const ExporterGate::Heard& heard,
                                       const OwnerRecord& record, const std::vector<std::uint16_t>& silent,
                                       Time now) const {
  const std::string command = fmt::format("tallycast exporters move {} {}", name.agent.to_string(), id_);
  if (heard.state == State::kWaiting) {
    return now - heard.waited.from < kHarmlessWait
               ? ""
               : "may send to other replicas too, so its samples raise no alert, and its counts are held back, until "
                 "two witnesses say which replica owns it.";
  }
  if (heard.left_out && now - *heard.left_out < kLossShown) {
    return "has changed its owner, and nothing shows where the last one stopped, so some samples from around then may "
           "be in no total. Have it send the same numbered datagrams to each replica.";
  }
  if (heard.state == State::kOpen) {
    return heard.waited.to - heard.waited.from < kHarmlessWait || now - heard.waited.to > kShown
               ? ""
               : "has only just been given to this replica, so its earlier samples may have raised no alert.";
  }
  const bool is_sending = now - heard.last.value_or(Time{}) < kShown;
  if (!record.owner) {
    return is_sending ? fmt::format("is between two owners, and nobody counts it. If that lasts, run `{}`.", command)
                      : "";
  }
  if (is_sending && std::ranges::count(silent, *record.owner) != 0 && std::ranges::count(silent, id_) == 0) {
    return fmt::format(
        "is not counted here, because replica {} owns it. That one is silent. If it has stopped, run `{} --force`.",
        *record.owner, command);
  }
  if (!owner_lacks_some(*this, record, name.sender, heard, now)) {
    return "";
  }
  const std::string cause =
      fmt::format("is not counted here, because replica {} owns it, though that one does not get ", *record.owner);
  return record.senders.size() == 1 || record.counted.contains(name.sender)
             ? cause +
                   "all that comes here. Have it send all its samples to one replica, and give each router its own "
                   "agent address."
             : cause + fmt::format(
                           "it from this address. Have it send to one replica. If these are two routers that started "
                           "together, run `{} --separate`.",
                           command);
}

void ExporterOwners::report(const InputSnapshot& inputs, NodeReport& report) const {
  const std::vector<std::uint16_t> silent =
      inputs_->has_listened() ? replica_->freshness().silent_publishers : std::vector<std::uint16_t>();
  std::size_t troubles = 0;
  const std::scoped_lock lock(report_mutex_);
  for (const auto& [name, heard] : inputs.exporters) {
    if (!heard.last) {
      continue;
    }
    const OwnerRecords& records = records_.at(owner_cell_of(name.agent));
    const auto found = std::ranges::find_if(records, [&wanted = name](const auto& one) { return one.has(wanted); });
    const OwnerRecord record = found == records.end() ? OwnerRecord{} : *found;
    const std::optional<std::uint16_t> other = heard.state == State::kShut ? record.owner : std::nullopt;
    report.exporters.push_back(json_of(name, heard.state == State::kOpen ? id_ : other));
    for (const std::uint64_t print : heard.prints.latest()) {
      report.exporters.back()["prints"].push_back(fmt::format("{:x}", print));
    }
    if (const std::string what = trouble_of(name, heard, record, silent, inputs.taken);
        !what.empty() && ++troubles <= kMostTroubles) {
      report.status.weaken("sflow_shared", fmt::format("The exporter {}, which sends from {}, {}",
                                                       name.agent.to_string(), name.sender.to_string(), what));
    }
  }
  for (const std::string& cause : std::set(cell_errors_.begin(), cell_errors_.end())) {
    if (!cause.empty()) {
      report.status.problems.push_back(fmt::format("Some exporters cannot be given an owner, because {}.", cause));
    }
  }
  if (!file_error_.empty()) {
    report.status.problems.push_back(fmt::format(
        "Its folder does not say which exporters it owns, so after a restart they wait for the witnesses: {}.",
        file_error_));
  }
  file_.report(report.status.problems);
}

Response ExporterOwners::move(const Request& request) {
  const MoveOrder order = parse_move(request.body);
  const auto named = [&](bool only_unopened) {
    std::vector<ExporterName> found;
    for (const auto inputs = inputs_->snapshot(); const auto& [name, heard] : inputs->exporters) {
      if ((name.agent == order.exporter || name.sender == order.exporter) && heard.last &&
          (!only_unopened || heard.state != State::kOpen)) {
        found.push_back(name);
      }
    }
    return found;
  };
  Json moved = Json::array();
  for (const ExporterName& name : named(false)) {
    try {
      if (!order_move(register_of(*replica_, 0), name, id_, order.move)) {
        return Response::error(http_status::kTimedOut,
                               "two witnesses did not answer, so it is not known whether the exporter will move");
      }
    } catch (const Error& error) {
      return Response::error(http_status::kConflict, error.what());
    }
    moved.push_back(json_of(name, id_));
  }
  if (moved.empty()) {
    return Response::error(http_status::kNotFound,
                           fmt::format("replica {} gets no samples or flows from {}; have that send to it first", id_,
                                       order.exporter.to_string()));
  }
  for (const Time deadline = Clock::now() + kHandoverLimit; !named(true).empty(); std::this_thread::sleep_for(kRetry)) {
    if (Clock::now() > deadline) {
      return Response::error(
          http_status::kTimedOut,
          "its owner has not released it, and it will move when that does; if the owner has stopped, use --force");
    }
  }
  return Response::json({{"exporters", std::move(moved)}});
}

}  // namespace tallycast::service
