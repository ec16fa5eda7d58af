#include "detector/intake/inputs.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "detector/inputs/exporter_source.hpp"
#include "detector/inputs/interface_claim.hpp"
#include "detector/inputs/links.hpp"
#include "detector/intake/capture_start.hpp"
#include "protocol/fast/ingress/target_signaller.hpp"
#include "runtime/api/signal_adder.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/os/scheduling.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

/// While traffic flows, the thread wakes this often and no more.
constexpr Duration kPullInterval = std::chrono::milliseconds(1);
/// It spends at most one part in so many on snapshots.
constexpr int kSmallPart = 32;
/// With no traffic, sources are pulled so that they notice their silence.
constexpr Duration kIdleInterval = std::chrono::milliseconds(100);
constexpr Duration kNoteInterval = std::chrono::milliseconds(20);
constexpr Duration kTendingInterval = std::chrono::milliseconds(500);
/// A replica that stops waits this long for the next reader of an interface, which may get the change later.
constexpr Duration kHeirAwaited = std::chrono::seconds(4);

bool is_open(const std::unique_ptr<Source>& source) { return source != nullptr; }

bool others_listen(const Settings& settings, std::uint16_t id) {
  const auto is_other = [&](std::uint32_t reader) {
    return reader != id && !settings.cluster.replicas[reader].retired;
  };
  return std::ranges::any_of(settings.inputs, [&](const InputSpec& input) {
    return input.listener && std::ranges::any_of(input.replicas, is_other);
  });
}

/// A replica's interfaces and listeners.
std::vector<InputSpec> live_inputs(const Settings& settings, std::uint16_t id) {
  std::vector<InputSpec> own;
  std::ranges::copy_if(settings.inputs, std::back_inserter(own), [id](const InputSpec& input) {
    return input.pcap.empty() && std::ranges::count(input.replicas, id) != 0;
  });
  return own;
}

HostPort address_of(const ExporterOptions& listener) { return HostPort::split(listener.listen).value_or(HostPort{}); }

/// Inputs that agree in this are read through the same socket. A tunnel decides how much of each frame is captured.
std::string socket_of(const InputSpec& input) {
  return input.listener ? fmt::format("{} {}", input.listener->listen, fmt::underlying(input.listener->protocol))
                        : fmt::format("{} in {} by {}", input.interface, fmt::underlying(input.inside.tunnel),
                                      fmt::underlying(input.capture));
}

std::unique_ptr<Source> open_interface(const std::string& cluster, const InputSpec& input, bool was_lost) {
  const auto is_read = [cluster](const std::string& port) {
    try {
      return is_claimed(cluster, port);
    } catch (const Error&) {
      return true;
    }
  };
  auto source = open_interface(input.interface, input.inside, was_lost, is_read, input.capture);
  source->set_silent_after(input.silent_after);
  return source;
}

/// How many of `others` see the packets of this interface.
std::ptrdiff_t count_overlaps(const std::string& interface, const std::vector<std::string>& others) {
  return std::ranges::count_if(others, [&](const std::string& other) {
    return !interface.empty() && !overlap_among(std::array{other, interface}).empty();
  });
}

/// The interfaces and listeners whose replicas are all retired.
std::vector<std::string> unread_inputs(const Settings& settings) {
  std::vector<std::string> names;
  for (const InputSpec& input : settings.inputs) {
    if (input.pcap.empty() &&
        std::ranges::all_of(input.replicas, [&](std::uint32_t id) { return settings.cluster.replicas[id].retired; })) {
      names.push_back(input.listener ? input.listener->listen : input.interface);
    }
  }
  return names;
}

}  // namespace

void write_start_file(const std::filesystem::path& file, Time start) {
  replace_file(file, fmt::format("{}\n", start.time_since_epoch().count()));
}

Inputs::Inputs(const Settings& settings, std::uint16_t id, Replica& replica)
    : id_(id),
      // A cluster from an early release has no name.
      cluster_name_(settings.cluster.name.empty() ? settings.cluster.witnesses.front().address : settings.cluster.name),
      replica_(&replica),
      traffic_(replica.variable(kTrafficVariable)),
      waker_(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")),
      templates_(settings.cluster.replicas[id].data_dir) {
  for (const InputSpec& input : settings.inputs) {
    if (!input.pcap.empty() && std::ranges::count(input.replicas, id) != 0) {
      // If the capture has already begun, an earlier life has counted that part.
      waiting_.push_back(
          {input.start_file,
           {.file = input.pcap, .skip_missed = std::filesystem::exists(input.start_file), .inside = input.inside}});
      waiting_.back().nth = static_cast<std::size_t>(
          std::ranges::count(settings.inputs.data(), &input, input.start_file, &InputSpec::start_file));
      std::ranges::copy_if(input.replicas, std::back_inserter(waiting_.back().readers),
                           [&](std::uint32_t reader) { return !settings.cluster.replicas[reader].retired; });
    }
  }
  set(settings);
  if (!settings.applied && !(failures_.empty() && overlap_.empty())) {
    throw Error(failures_.empty() ? overlap_ : failures_.begin()->second);
  }
}

void Inputs::set(const Settings& settings) {
  const std::scoped_lock alone(tending_);
  if (is_stopped_) {
    return;
  }
  end_offers(Clock::now());
  const std::vector<std::string> read_before = std::exchange(host_interfaces_, settings.interfaces_beside(id_)).names;
  std::vector<InputSpec> added = live_inputs(settings, id_);
  declare(settings);
  for (const auto& [place, old] : std::exchange(live_, {})) {
    if (const auto heir = std::ranges::find(added, socket_of(old), socket_of); heir != added.end()) {
      adjust(place, *heir);
      live_.emplace(place, std::move(*heir));
      added.erase(heir);
    } else if (offer(place, old.interface)) {
      live_.emplace(place, old);
    } else {
      close(place);
    }
  }
  for (InputSpec& input : added) {
    const std::size_t place = sources_.size();
    replace(place, nullptr);
    // Unless it is handed over, some of its traffic passes between two readers.
    if (count_overlaps(input.interface, read_before) != 0) {
      const std::scoped_lock lock(mutex_);
      failures_[place] = fmt::format("{} is changing its reader", input.interface);
    }
    live_.emplace(place, std::move(input));
  }
  tend();
  if (adder_ == nullptr && !(live_.empty() && waiting_.empty())) {
    adder_ = &make_unsampled_adder(*replica_, traffic_);
  }
  std::set<std::uint32_t> readers;
  for (const InputSpec& input : settings.inputs) {
    readers.insert(input.replicas.begin(), input.replicas.end());
  }
  for (std::uint32_t replica = 0; replica < settings.cluster.replicas.size(); ++replica) {
    lacks_input_.at(replica) = !readers.contains(replica);
  }
  std::string digest = settings.input_digests().at(id_);
  const std::scoped_lock lock(mutex_);
  digest_.swap(digest);
  unread_ = unread_inputs(settings);
  publish();
}

void Inputs::declare(const Settings& settings) {
  const std::vector<InputSpec> own = live_inputs(settings, id_);
  const bool listens = std::ranges::any_of(own, [](const InputSpec& input) { return input.listener.has_value(); });
  has_routers_ = has_routers_ || listens || !settings.routers->all().empty();
  const std::scoped_lock lock(mutex_);
  // What has arrived counts by the declarations of its time.
  if (tally_ && is_reading_) {
    pull();
  }
  gates().declare(settings.routers, id_, others_listen(settings, id_), Clock::now());
  gates().retired.clear();
  for (std::size_t replica = 0; replica < settings.cluster.replicas.size(); ++replica) {
    if (settings.cluster.replicas[replica].retired) {
      gates().retired.insert(static_cast<std::uint16_t>(replica));
    }
  }
  revision_ = settings.applied ? settings.applied->id() : RevisionId{};
  has_unused_listener_ = listens && settings.routers->all().empty();
  for (const auto& [place, input] : live_) {
    if (input.listener && sources_[place]) {
      ExporterOptions options = *input.listener;
      options.routers = settings.routers;
      sources_[place]->set_options(options);
    }
  }
  if (tally_) {
    tally_->take_decided();
  }
  asked_.notify_one();
}

void Inputs::try_out(const Settings& settings) const {
  const std::scoped_lock alone(tending_);
  for (const InputSpec& input : live_inputs(settings, id_)) {
    const auto present = std::views::values(live_);
    // One that is down already must not hold up other changes.
    if (std::ranges::count(present, socket_of(input), socket_of) != 0) {
      continue;
    }
    if (input.listener) {
      const auto has_its_port = [wanted = address_of(*input.listener)](const InputSpec& old) {
        return old.listener && wanted.clashes_with(address_of(*old.listener));
      };
      try_listening(*input.listener, std::ranges::any_of(present, has_its_port));
      continue;
    }
    // Opening an interface would change its settings.
    if (interface_index(input.interface) == 0) {
      throw Error(fmt::format("its host has no interface {}", input.interface));
    }
    const Descriptor probe(checked(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "capturing needs CAP_NET_RAW"));
    if (std::string overlap = settings.interfaces_beside(id_).overlap(); !overlap.empty()) {
      throw Error(overlap);
    }
  }
}

bool Inputs::may_have_input(std::uint16_t replica) const {
  return replica >= lacks_input_.size() || !lacks_input_.at(replica);
}

void Inputs::use_targets(const PrefixTable& table, const RulesFile& rules) {
  const std::vector<TargetLimit> limits =
      limits_of(rules.policy.targets.compile(), rules.window, rules.actions.confirm);
  if (limits.empty() && targets_ == nullptr) {
    return;
  }
  // A replica with no input signals too, or the meters would take it for silent.
  targets_ = &targets_of(*replica_);
  targets_->set_limits(limits);
  std::unique_ptr<TargetCounter> counter;
  if (!limits.empty()) {
    counter = std::make_unique<TargetCounter>(rules.policy.targets.counted(), table, targets_->adder());
  }
  const std::scoped_lock lock(mutex_);
  target_counter_ = counter.get();
  tally_ ? tally_->swap_targets(counter) : first_targets_.swap(counter);
}

void Inputs::count_published(const PrefixTable& table, std::span<const Entry> entries, Period passed) {
  if (target_counter_ == nullptr) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (const TargetCounter* const counter = target_counter_) {
    for (const auto& [key, counts] : entries) {
      if (const std::optional<Prefix> prefix = table.prefix_of(key); prefix && counts != Counts{}) {
        counter->count_whole(*prefix, counts, passed);
      }
    }
    counter->flush();
  }
}

void Inputs::use(const PrefixTable& table, const std::set<Prefix>& allowed, const std::function<void()>& between) {
  const std::tuple identity{table.keys(), table.changes_digest(), allowed};
  if (adder_ == nullptr || std::exchange(table_, identity) == identity) {
    const std::scoped_lock lock(mutex_);
    between();
    if (tally_) {
      tally_->follow(table);
      start_reading();
    }
    return;
  }
  // The new matcher is built, and the old one freed, while the thread runs on.
  Matcher matcher(table, allowed);
  const bool starts_sparing = spared_ == nullptr && !allowed.empty();
  spared_ = starts_sparing ? &traffic_.make_adder() : spared_;
  const std::scoped_lock lock(mutex_);
  const bool is_first = !tally_;
  traffic_.withdraw_held(is_first ? std::vector<Entry>() : tally_->early_counts(table));
  between();
  if (tally_) {
    matcher = tally_->replace(matcher);
  } else {
    tally_.emplace(matcher, *adder_,
                   [this](std::uint32_t packets, std::uint32_t bytes) { traffic_.note_sampled(packets, bytes); });
    tally_->swap_targets(first_targets_);
    tally_->memos() = templates_.take_loaded();
    tally_->gates() = std::move(first_gates_);
    tally_->sample_in(traffic_.make_adder());
    tally_->signal_in(make_signal_adder(*replica_, traffic_));
    sampler_ = &tally_->sampler();
  }
  tally_->follow(table);
  if (starts_sparing) {
    tally_->spare_in(*spared_);
  }
  start_reading();
}

void Inputs::start_reading() {
  if (has_started_) {
    return;
  }
  // If the host has no thread to spare, the next reload tries again.
  thread_ = start_thread([this](const std::stop_token& stop) { run(stop); });
  has_started_ = true;
  // This pull skips the backlog, so whatever comes after the call is counted.
  pull();
  is_reading_ = true;
  publish();
}

void Inputs::run(const std::stop_token& stop) {
  prefer_this_thread(Urgency::kSubscriber);
  std::vector<pollfd> waits;
  for (bool is_last = false; !is_last;) {
    is_last = stop.stop_requested();
    const Time began = Clock::now();
    Time due = began + kIdleInterval;
    waits.assign({{waker_.fd(), POLLIN}});
    {
      const std::scoped_lock lock(mutex_);
      is_closing_ = false;
      turned_.notify_one();
      pull();
      if (Clock::now() >= next_snapshot_) {
        publish();
      } else {
        due = std::min(due, next_snapshot_);
      }
      for (const auto& source : sources_ | std::views::filter(is_open)) {
        for (const int descriptor : source->descriptors()) {
          waits.push_back({descriptor, POLLIN});
        }
        due = std::min(due, source->due());
      }
    }
    std::this_thread::sleep_for(began + kPullInterval - Clock::now());
    const timespec patience{.tv_nsec = std::max(due - Clock::now(), Duration::zero()).count()};
    if (eventfd_t wakes = 0;
        !is_last && ::ppoll(waits.data(), waits.size(), &patience, nullptr) > 0 && waits[0].revents != 0) {
      ::eventfd_read(waker_.fd(), &wakes);
    }
  }
}

void Inputs::pull() {
  const Time now = Clock::now();
  for (const auto& source : sources_ | std::views::filter(is_open)) {
    source->pull(now, *tally_);
  }
  tally_->sampler().end_tick(now, Clock::now());
  if (tally_->gates().has_question) {
    asked_.notify_one();
  }
  if (now >= next_note_) {
    next_note_ = now + kNoteInterval;
    note_added_until(now);
  }
}

/// The replica is named as holding counts back unless this comes, so a thread that stands still need not say so.
void Inputs::note_added_until(Time time) {
  if (tally_->gates().have_counted_all()) {
    replica_->note_added_until(time);
  } else if (!tally_->gates().hold_signals(std::min(time, Clock::now()))) {
    note_signalled_until(*replica_, time);
  }
}

void Inputs::stop() {
  const std::scoped_lock alone(tending_);
  is_stopped_ = true;
  end_offers(Clock::now() + kHeirAwaited);
  if (thread_.request_stop()) {
    ::eventfd_write(waker_.fd(), 1);
    thread_.join();
    store_templates();
    const std::scoped_lock lock(mutex_);
    for (const auto& source : sources_ | std::views::filter(is_open)) {
      source->close(*tally_);
    }
    note_added_until(Time::max());
    is_reading_ = false;
    publish();
  }
}

void Inputs::replace(std::size_t place, std::unique_ptr<Source> source) {
  std::unique_lock lock(mutex_);
  {
    const std::scoped_lock dropping(dropping_);
    sources_.resize(std::max(sources_.size(), place + 1));
    sources_[place].swap(source);
  }
  // A first pull skips the backlog, so it must not wait for the thread.
  if (tally_ && sources_[place]) {
    pull();
  }
  failures_.erase(place);
  ::eventfd_write(waker_.fd(), 1);
  // A socket keeps its port for as long as the thread waits on it.
  is_closing_ = tally_ && source;
  turned_.wait(lock, [this] { return !is_closing_; });
  if (tally_ && source) {
    source->pull(Clock::now(), *tally_);
    source->close(*tally_);
    source->take_drops(last_drops_);
  }
}

void Inputs::drop(const DropTable& table) {
  const std::scoped_lock dropping(dropping_);
  for (const auto& source : sources_ | std::views::filter(is_open)) {
    source->drop(table);
  }
}

DropCounts Inputs::take_drops() {
  const std::scoped_lock lock(mutex_);
  DropCounts counts = std::exchange(last_drops_, {});
  for (const auto& source : sources_ | std::views::filter(is_open)) {
    source->take_drops(counts);
  }
  return counts;
}

void Inputs::adjust(std::size_t place, const InputSpec& input) {
  const std::scoped_lock lock(mutex_);
  if (!sources_[place]) {
    return;
  }
  // What has arrived counts by the settings of its time.
  if (tally_) {
    pull();
  }
  sources_[place]->set_inside(input.inside);
  if (input.listener) {
    sources_[place]->set_options(*input.listener);
  } else {
    sources_[place]->set_silent_after(input.silent_after);
  }
}

void Inputs::close(std::size_t place) {
  replace(place, nullptr);
  claims_.erase(place);
  live_.erase(place);
}

bool Inputs::offer(std::size_t place, const std::string& interface) try {
  const std::ptrdiff_t heirs = count_overlaps(interface, host_interfaces_.names);
  const auto let_go = [this, place](const InterfaceOffer::Tell& tell) {
    const std::scoped_lock lock(mutex_);
    if (const std::optional<Duration> stamp = sources_[place] ? tell() : std::nullopt) {
      sources_[place]->end_at(*stamp);
    }
  };
  const std::scoped_lock lock(mutex_);
  return heirs != 0 && sources_[place] &&
         offers_.try_emplace(place, cluster_name_, interface, claims_.at(place), heirs > 1, let_go).second;
} catch (const Error&) {
  return false;
}

void Inputs::end_offers(Time deadline) {
  for (InterfaceOffer& offer : std::views::values(offers_)) {
    while (Clock::now() < (offer.ends() == Time::max() ? deadline : offer.ends())) {
      std::this_thread::sleep_for(kPullInterval);
    }
    offer.withdraw();
    if (offer.ends() != Time::max()) {
      std::this_thread::sleep_for(offer.ends() - Clock::now());
    }
  }
  settle_offers();
  offers_.clear();
}

void Inputs::settle_offers() {
  for (auto next = offers_.begin(); next != offers_.end();) {
    const auto one = next++;
    const std::size_t place = one->first;
    if (std::unique_lock lock(mutex_);
        Clock::now() >= one->second.ends() || !sources_[place] || sources_[place]->lost()) {
      lock.unlock();
      offers_.erase(one);
      close(place);
    }
  }
}

void Inputs::reopen(std::size_t place, const InputSpec& input, bool has_lapsed) {
  if (input.listener) {
    replace(place, open_listener(*input.listener));
    return;
  }
  std::unique_ptr<Source> source;
  // Nobody counts from when another replica lets go until this one tries again.
  const Time usual = std::exchange(next_tending_, Clock::now());
  const auto [stamp, begins, is_seamless] =
      take_interface(cluster_name_, input.interface, claims_[place], [&](bool is_offered) {
        next_tending_ = usual;
        source = open_interface(cluster_name_, input, has_lapsed && !is_offered);
      });
  if (stamp) {
    source->begin_at(*stamp, is_seamless);
    takeovers_end_ = std::max(takeovers_end_, begins);
  } else if (const std::scoped_lock lock(mutex_); sources_[place] && is_reading_) {
    // The old capture may still be recording too.
    const Duration now = wall_clock();
    sources_[place]->end_at(now);
    source->begin_at(now, false);
  }
  replace(place, std::move(source));
}

void Inputs::tend() {
  next_tending_ = Clock::now() + kTendingInterval;
  const auto is_interface = [](const auto& one) { return !one.second.interface.empty(); };
  const std::string overlap = std::ranges::any_of(live_, is_interface) ? host_interfaces_.overlap() : "";
  for (const auto& [place, input] : live_) {
    std::unique_lock lock(mutex_);
    const bool is_lost = !sources_[place] || sources_[place]->lost();
    const bool has_lapsed = sources_[place] || !overlap_.empty() || failures_.contains(place);
    lock.unlock();
    try {
      if (!overlap.empty() && !input.interface.empty()) {
        replace(place, nullptr);
      } else if (is_lost) {
        reopen(place, input, has_lapsed);
      } else {
        sources_[place]->tend();
      }
    } catch (const Error& error) {
      // A lost source goes on saying so, but one that is closed cannot.
      if (lock.lock(); !sources_[place]) {
        failures_[place] = error.what();
      }
    }
  }
  // Until then the change is not in force, and the next one must not hand the same frames on.
  std::this_thread::sleep_for(takeovers_end_ - Clock::now());
  const std::scoped_lock lock(mutex_);
  overlap_ = overlap;
}

void Inputs::poll() {
  const std::scoped_lock alone(tending_);
  settle_offers();
  if (!live_.empty() && Clock::now() >= next_tending_) {
    tend();
  }
  if (!live_.empty() && templates_.is_due(Clock::now())) {
    store_templates();
  }
  const auto due = std::ranges::find_if(waiting_, [](const auto& replay) { return exists(replay.start_file); });
  if (due != waiting_.end()) {
    const auto [start, readers] = read_capture_start(due->start_file, due->readers, due->nth);
    if (const auto place = std::ranges::find(readers, id_); place != readers.end()) {
      due->options.start = start;
      due->options.share = static_cast<std::uint32_t>(place - readers.begin());
      due->options.shares = static_cast<std::uint32_t>(readers.size());
      replace(sources_.size(), open_replay(due->options));
    }
    waiting_.erase(due);
  }
}

void Inputs::store_templates() {
  std::optional<FlowMemos> memos;
  with_tally([&](TrafficTally& tally) { memos = tally.memos(); });
  if (memos) {
    templates_.store(*memos, Clock::now());
  }
}

void Inputs::with_tally(const std::function<void(TrafficTally&)>& work) {
  const std::scoped_lock lock(mutex_);
  if (tally_) {
    work(*tally_);
  }
}

void Inputs::with_gates(const std::function<void(ExporterGates&, RevisionId)>& work) {
  const std::scoped_lock lock(mutex_);
  work(gates(), revision_);
  if (tally_) {
    tally_->take_decided();
  }
  if (gates().has_question) {
    asked_.notify_one();
  }
}

void Inputs::move_waiting(const std::function<std::optional<Key>(Key)>& move) {
  if (tally_) {
    tally_->move_aside(move);
  }
}

void Inputs::await_question(const std::stop_token& stop, Time deadline) {
  std::unique_lock lock(mutex_);
  asked_.wait_until(lock, stop, deadline, [this] { return std::exchange(gates().has_question, false); });
}

void Inputs::publish() {
  const Time began = Clock::now();
  InputSnapshot next{.taken = began, .is_reading = is_reading_, .digest = digest_};
  for (const auto& source : sources_ | std::views::filter(is_open)) {
    next.add(*source);
  }
  if (!overlap_.empty()) {
    next.troubles.push_back({"input_twice", fmt::format("No interface is read, because {}.", overlap_)});
  }
  for (const auto& [place, cause] : failures_) {
    next.troubles.push_back({"input_down", fmt::format("An input is not read: {}.", cause)});
  }
  for (const std::string& input : unread_) {
    next.troubles.push_back({"", fmt::format("Nobody reads the input {}, since its replicas are retired. Give it "
                                             "another, or remove its [[input]].",
                                             input)});
  }
  if (tally_) {
    next.counters = tally_->counters();
    if (const std::uint64_t packets = tally_->lately_unplaced(began); packets != 0) {
      next.troubles.push_back(
          {"", fmt::format("The totals lack up to {} packets from this replica's start. Its copy of "
                           "the prefixes was old, and it could not keep so many addresses.",
                           packets)});
    }
    if (std::exchange(left_out_.second, next.counters.left_out_packets) != next.counters.left_out_packets) {
      has_left_out_.note(began);
    }
    left_out_.first = has_left_out_.at(began) ? left_out_.first : left_out_.second;
    next.left_out_lately = left_out_.second - left_out_.first;
    next.routers = gates().routers();
    gates().each([&](const Router&, const ExporterGate& gate) { next.gates.push_back(gate.standing()); });
    next.strangers = gates().strangers();
    next.has_unused_listener = has_unused_listener_ && next.strangers.empty();
  }
  auto shared = std::make_shared<const InputSnapshot>(std::move(next));
  next_snapshot_ = began + std::min(kSmallPart * (Clock::now() - began), kTendingInterval);
  const std::scoped_lock lock(snapshot_mutex_);
  snapshot_.swap(shared);
}

std::shared_ptr<const InputSnapshot> Inputs::snapshot() const {
  const std::scoped_lock lock(snapshot_mutex_);
  return snapshot_;
}

}  // namespace tallycast::detector
